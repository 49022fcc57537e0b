# Removes every file of a folder. Now and then it looks far ahead, and goes back with seekdir.
use autodie;

mkdir "folder";
chdir "folder";
for my $name (1 .. 2500) { open my $file, ">", $name }
opendir my $folder, ".";
my $removed = 0;
while (defined(my $name = readdir $folder)) {
    next if $name =~ /^\./;
    unlink $name;
    next if ++$removed % 100;
    my $place = telldir $folder;
    readdir $folder for 1 .. $removed;
    seekdir $folder, $place;
}
$removed == 2500 or die "it saw only $removed files";
