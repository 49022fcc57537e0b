# A demand read waited behind a whole write or prefetch

**Found by.** Reading the code.

**Cause.** A memory node with under two CPUs has [one poller](../polling-for-pages.md). It cut other work into small slices only for 500 µs after a demand read, so the first could wait for 128 pages.
A demand read by TCP waited for another link's whole turn, of up to 512.

**Fix.** Such a poller always works in slices of 15 pages, which is one packet, or of 32 if it only lends them. And demand reads by TCP have a reactor of their own that it turns between slices.
One CPU cannot do better by much: preempting a thread takes about as long as a slice.

**Test.** `a_thread_that_answers_demand_reads_sends_one_packet_at_a_time_even_if_none_has_come`.
