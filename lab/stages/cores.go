package main

import (
	"os"
	"regexp"
	"runtime"
	"strconv"
	"strings"
)

// leastCores is what the tests' timeouts are made for.
const leastCores = 2

// divide gives separate cores to as many of the first stages as can have leastCores each, in proportion to their weights.
func divide(cores, weights []int) [][]int {
	counts := make([]int, min(len(weights), max(len(cores)/leastCores, 1)))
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
