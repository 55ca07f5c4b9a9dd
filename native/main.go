// Command native is built as a C library, with the functions of levada.h. Package bridge does their work.
package main

/*
#include <stdlib.h>
#include <string.h>
#include "levada.h"

typedef const char const_char;

static inline void call_wake(levada_wake wake, int64_t tag, uintptr_t context) { wake(tag, (void *)context); }
*/
import "C"

import (
	"unsafe"

	"github.com/levada-sync/levada/native/bridge"
)

func main() {}

// goOpen takes the host's context as a number, since it need not be a pointer that Go's collector could follow. See levada.c.
//
//export goOpen
func goOpen(options *C.const_char, wake C.levada_wake, tag C.int64_t, context C.uintptr_t) *C.char {
	var wakeHost func()
	if wake != nil {
		wakeHost = func() { C.call_wake(wake, tag, context) }
	}
	return toHost(bridge.Open(fromHost(options), wakeHost))
}

//export goCall
func goCall(client C.levada_client, request *C.const_char) *C.char {
	return toHost(bridge.Call(uintptr(client), fromHost(request)))
}

//export goEvents
func goEvents(client C.levada_client) *C.char { return toHost(bridge.Events(uintptr(client))) }

//export goClose
func goClose(client C.levada_client) { bridge.Close(uintptr(client)) }

func fromHost(text *C.const_char) []byte {
	if text == nil {
		return nil
	}
	return append([]byte{}, unsafe.Slice((*byte)(unsafe.Pointer(text)), C.strlen(text))...)
}

func toHost(text []byte) *C.char { return (*C.char)(C.CBytes(append(text, 0))) }
