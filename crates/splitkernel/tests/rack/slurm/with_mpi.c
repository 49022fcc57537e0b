#include <mpi.h>
#include <stdio.h>

int main(int count, char **arguments) {
    int rank, ranks, sum;
    MPI_Init(&count, &arguments);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    int own = rank + 1;
    MPI_Allreduce(&own, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    printf("rank %d of %d has %d\n", rank, ranks, sum);
    return MPI_Finalize();
}
