//go:build !linux

package cores

func slacken() {}

func gatherHeap() (gathered int) { return 0 }
