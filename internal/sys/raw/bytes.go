package raw

import "unsafe"

// Bytes returns those of a string without copying them. Nothing may write to the result.
func Bytes(s string) []byte { return unsafe.Slice(unsafe.StringData(s), len(s)) }
