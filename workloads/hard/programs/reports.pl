# Loads the accounts once, then forks a worker for each day's payments, four at a time. A worker changes only its own copy.
use strict;
use warnings;
use autodie qw(close);
use POSIX ();

my %accounts;
open my $file, '<', 'accounts.csv' or die $!;
while (<$file>) {
    chomp;
    my ($number, $owner, $region, $cents) = split /,/;
    $accounts{$number} = {owner => $owner, region => $region, cents => 0 + $cents};
}

sub report {
    my ($day) = @_;
    my %overdrawn;
    open my $payments, '<', $day or die $!;
    while (<$payments>) {
        chomp;
        my ($number, $cents) = split /,/;
        my $account = $accounts{$number};
        $overdrawn{$account->{region}}{$account->{owner}} = 1 if ($account->{cents} -= $cents) < 0;
    }
    print "$day $_ ", scalar keys %{$overdrawn{$_}}, "\n" for sort keys %overdrawn;
}

# Freeing every account one by one would take longer than the work.
sub leave {
    close STDOUT;
    POSIX::_exit(0);
}

my @workers;

sub collect {
    my $worker = shift @workers;
    print <$worker>;
    close $worker;
}

for my $day (@ARGV) {
    collect() if @workers == 4;
    my $is_parent = open(my $worker, '-|') // die $!;
    if (!$is_parent) {
        report($day);
        leave();
    }
    push @workers, $worker;
}
collect() while @workers;
leave();
