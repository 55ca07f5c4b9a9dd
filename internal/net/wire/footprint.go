package wire

import (
	"reflect"

	"github.com/levada-sync/levada/internal/sys/mapped"
)

// footprint is the memory that a write to one socket reads, outside the Conn itself.
//
// A node writes to each socket about once a second, so none of that is in the processor's cache. With TLS it is six
// objects, most of which are found only through another. A sender that knows their addresses fetches them for a whole
// batch at once. They are hints: one that is missing or wrong, as after a TLS key update, costs only time.
type footprint [6]mapped.Span

func footprintOf(s *Conn) footprint {
	raw := reflect.ValueOf(s.raw)
	f := footprint{spanOf(raw), spanOf(field(raw, "fd"))}
	if s.tls != nil {
		conn := reflect.ValueOf(s.tls.conn)
		cipher := field(field(conn, "out"), "cipher")
		f[2], f[3], f[4], f[5] = spanOf(reflect.ValueOf(s.tls)), spanOf(conn), spanOf(cipher), spanOf(field(cipher, "aead"))
	}
	return f
}

// field returns a field of a struct, or of one that v points to. It returns the zero Value if there is none.
func field(v reflect.Value, name string) reflect.Value {
	if v = reflect.Indirect(v); v.Kind() != reflect.Struct {
		return reflect.Value{}
	}
	if v = v.FieldByName(name); v.Kind() == reflect.Interface {
		return v.Elem()
	}
	return v
}

// spanOf returns the cache lines of what v points to, or none if it is no pointer.
func spanOf(v reflect.Value) mapped.Span {
	if v.Kind() != reflect.Pointer || v.IsNil() {
		return 0
	}
	const most = 16
	lines := (v.Pointer()%mapped.CacheLine + v.Type().Elem().Size() + mapped.CacheLine - 1) / mapped.CacheLine
	return mapped.SpanOf((*byte)(v.UnsafePointer()), min(int(lines), most))
}
