//go:build !linux

package cores

func slacken() {}

type gatherer struct{}

func (*gatherer) gatherHeap() {}
