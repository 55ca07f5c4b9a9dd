package raw

import "unsafe"

// Bytes returns those of a string without copying them. Nothing may write to the result.
func Bytes(s string) []byte { return unsafe.Slice(unsafe.StringData(s), len(s)) }

// String returns some bytes as a string, without a copy. They must not change while that is in use.
func String(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }
