version 1.0

task square {
  input { Int number }
  command <<< test -n "$SLURM_JOB_ID" && echo $((~{number} * ~{number})) >>>
  output { Int result = read_int(stdout()) }
}

workflow squares {
  scatter (number in [3, 4]) { call square { input: number = number } }
  output { Array[Int] results = square.result }
}
