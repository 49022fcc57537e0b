// Suggests whom each visitor might follow. People point to each other, so the collector has to trace the whole graph.
package main

import (
	"bufio"
	"fmt"
	"log"
	"os"
	"sort"
	"strconv"
	"strings"
	"sync"
)

const workers = 4

type person struct {
	name, city string
	follows    []*person
}

func eachRow(path string, use func(fields []string)) {
	file, err := os.Open(path)
	if err != nil {
		log.Fatal(err)
	}
	defer file.Close()
	lines := bufio.NewScanner(file)
	lines.Buffer(make([]byte, 1<<16), 1<<16)
	for lines.Scan() {
		use(strings.Split(lines.Text(), ","))
	}
	if lines.Err() != nil {
		log.Fatal(lines.Err())
	}
}

func suggest(visitor *person) string {
	scores := map[string]int{}
	for _, friend := range visitor.follows {
		for _, candidate := range friend.follows {
			scores[candidate.name]++
			if candidate.city == visitor.city {
				scores[candidate.name]++
			}
		}
	}
	var names []string
	for name := range scores {
		names = append(names, name)
	}
	sort.Strings(names)
	sort.SliceStable(names, func(a, b int) bool { return scores[names[a]] > scores[names[b]] })
	if len(names) > 3 {
		names = names[:3]
	}
	return fmt.Sprint(visitor.name, names)
}

func main() {
	var people, visitors []*person
	numbered := func(text string) *person {
		number, err := strconv.Atoi(text)
		if err != nil {
			log.Fatal(err)
		}
		return people[number]
	}
	eachRow("people.csv", func(row []string) { people = append(people, &person{name: row[0], city: row[1]}) })
	eachRow("follows.csv", func(row []string) {
		follower := numbered(row[0])
		follower.follows = append(follower.follows, numbered(row[1]))
	})
	eachRow("visitors.csv", func(row []string) { visitors = append(visitors, numbered(row[0])) })

	suggestions := make([]string, len(visitors))
	var working sync.WaitGroup
	for worker := 0; worker < workers; worker++ {
		working.Add(1)
		go func(first int) {
			defer working.Done()
			for visit := first; visit < len(visitors); visit += workers {
				suggestions[visit] = suggest(visitors[visit])
			}
		}(worker)
	}
	working.Wait()
	fmt.Println(strings.Join(suggestions, "\n"))
}
