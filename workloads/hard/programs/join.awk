# Keeps the first file's customers in a hash table, and prints a label for each large order of the second.
NR == FNR {
    city[$1] = $2
    address[$1] = $3
    next
}
{
    takings[city[$1]] += $2
    if ($2 > 5000) print $1, address[$1], city[$1], takings[city[$1]]
}
