// Builds and walks trees on several goroutines, which keeps Go's collector, scavenger and preemption busy.
package main

import "fmt"

type tree struct {
	left, right *tree
	value       uint64
}

func build(depth int, seed uint64) *tree {
	if depth == 0 {
		return nil
	}
	seed = seed*6364136223846793005 + 1442695040888963407
	return &tree{build(depth-1, seed), build(depth-1, ^seed), seed}
}

func (t *tree) sum() uint64 {
	if t == nil {
		return 0
	}
	return t.left.sum()*31 + t.right.sum()*17 + t.value
}

func main() {
	kept, sums := build(20, 0), make(chan uint64)
	for worker := uint64(1); worker <= 8; worker++ {
		go func(seed uint64) { sums <- build(19, seed).sum() }(worker)
	}
	total := uint64(0)
	for worker := 0; worker < 8; worker++ {
		total += <-sums
	}
	fmt.Println(total, kept.sum())
}
