//go:build !unix

package unread

func peek(uintptr) bool { return false }
