package main

import (
	"math"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
)

// leastCores is what the tests' timeouts are made for.
const leastCores = 2

// atOnce is how many of the first stages have room: the share of each must round to leastCores or more.
func atOnce(cores int, weights []int) int {
	sum := 0
	for i, weight := range weights {
		sum += weight
		share := float64(cores*slices.Min(weights[:i+1])) / float64(max(sum, 1))
		if i > 0 && (math.Round(share) < leastCores || cores < leastCores*(i+1)) {
			return i
		}
	}
	return len(weights)
}

// divide gives separate cores to the stages that begin at once, in proportion to their weights.
func divide(cores, weights []int) [][]int {
	counts := make([]int, atOnce(len(cores), weights))
	if len(counts) == 0 {
		return nil
	}
	for given := range cores {
		neediest := given % len(counts)
		if given >= leastCores*len(counts) {
			neediest = 0
			for i := range counts {
				if counts[i]*weights[neediest] < counts[neediest]*weights[i] {
					neediest = i
				}
			}
		}
		counts[neediest]++
	}
	shares := make([][]int, len(counts))
	for i, count := range counts {
		shares[i], cores = cores[:count], cores[count:]
	}
	return shares
}

// allowedCores returns those of this process's affinity mask, but no more than a container's quota pays for.
func allowedCores() []int {
	list := "0-" + strconv.Itoa(runtime.NumCPU()-1)
	status, _ := os.ReadFile("/proc/self/status") // only Linux has it
	if found := regexp.MustCompile(`Cpus_allowed_list:\s*(\S+)`).FindSubmatch(status); found != nil {
		list = string(found[1])
	}
	cores := parseCores(list)
	return cores[:min(len(cores), runtime.GOMAXPROCS(0))]
}

// parseCores reads a list as the kernel writes it, such as 0-3,8.
func parseCores(list string) (cores []int) {
	for span := range strings.SplitSeq(list, ",") {
		ends := strings.Split(span, "-")
		first, _ := strconv.Atoi(ends[0])
		last, _ := strconv.Atoi(ends[len(ends)-1])
		for core := first; core <= last; core++ {
			cores = append(cores, core)
		}
	}
	return cores
}

func formatCores(cores []int) string {
	var names []string
	for _, core := range cores {
		names = append(names, strconv.Itoa(core))
	}
	return strings.Join(names, ",")
}
