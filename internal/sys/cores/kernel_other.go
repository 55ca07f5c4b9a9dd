//go:build !linux

package cores

func slacken() {}

func gatherHeap() {}
