//go:build amd64 || arm64

package mapped

func prefetch(at uintptr, lines int)
