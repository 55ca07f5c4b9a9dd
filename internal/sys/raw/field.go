// Package raw reaches below the standard library, where its own ways cost too much for each socket or query.
package raw

import (
	"reflect"
	"unsafe"
)

// Field returns a function that finds a private field of an S, or nil if there is none of that name and type.
func Field[S, T any](name string) func(*S) *T {
	field, ok := reflect.TypeFor[S]().FieldByName(name)
	if !ok || field.Type != reflect.TypeFor[T]() || len(field.Index) != 1 {
		return nil
	}
	return func(s *S) *T { return (*T)(unsafe.Add(unsafe.Pointer(s), field.Offset)) }
}
