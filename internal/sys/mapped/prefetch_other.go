//go:build !amd64 && !arm64

package mapped

func prefetch(uintptr, int) {}
