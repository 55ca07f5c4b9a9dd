package main

import (
	"os"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
)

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

// idleSeconds is how long some cores have had nothing to do since the machine started. Only Linux tells.
func idleSeconds(cores []int) (sum float64) {
	const ticksPerSecond = 100
	stat, _ := os.ReadFile("/proc/stat")
	for _, line := range regexp.MustCompile(`cpu(\d+)(?: \d+){3} (\d+)`).FindAllStringSubmatch(string(stat), -1) {
		core, _ := strconv.Atoi(line[1])
		if ticks, _ := strconv.ParseFloat(line[2], 64); slices.Contains(cores, core) {
			sum += ticks / ticksPerSecond
		}
	}
	return sum
}
