# Many reads in flight, and small ones by datagram

## A slower network without netem
