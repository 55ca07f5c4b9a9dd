package wire

import (
	"bytes"
	"crypto/tls"
	"sync"

	"github.com/levada-sync/levada/internal/sys/raw"
)

// crypto/tls keeps its read buffers at the largest size that they ever had, and has no way to give them back. After a
// handshake and a hello that is 7 KB for each socket, more than all else of an idle TLS socket takes. So this file
// reaches for those private fields.
//
// If a later Go renames one of them or changes its type, it is left alone. That costs only memory, and a test fails.
var (
	tlsRecords   = raw.Field[tls.Conn, bytes.Buffer]("rawInput") // bytes from the network, which are decrypted in place
	tlsPlaintext = raw.Field[tls.Conn, bytes.Reader]("input")    // points into the former
	tlsHandshake = raw.Field[tls.Conn, bytes.Buffer]("hand")

	// What the handshake leaves for exporting keys, and for a further session ticket. A node does neither.
	tlsExporter   = raw.Field[tls.Conn, func(string, []byte, int) ([]byte, error)]("ekm")
	tlsResumption = raw.Field[tls.Conn, []byte]("resumptionSecret")
)

// forgetHandshake lets go of secrets that nothing will use.
func (c *tlsTransport) forgetHandshake() {
	if tlsExporter != nil && tlsResumption != nil {
		*tlsExporter(c.conn), *tlsResumption(c.conn) = nil, nil
	}
}

// readBuffers are lent to connections while they have input. Each takes a usual message in one read.
var readBuffers = sync.Pool{New: func() any { return new([ReadBytes]byte) }}

// lendReadBuffer spares the connection from growing a buffer for every message. Only its reader may call it.
func (c *tlsTransport) lendReadBuffer() {
	if tlsRecords == nil || tlsPlaintext == nil || tlsHandshake == nil {
		return
	}
	if records := tlsRecords(c.conn); records.Cap() == 0 {
		c.lent = readBuffers.Get().(*[ReadBytes]byte)
		*records = *bytes.NewBuffer(c.lent[:0])
	}
}

// releaseReadBuffers frees a connection's read buffers if they are all empty. Only the connection's reader may call it,
// between reads and after the handshake.
func (c *tlsTransport) releaseReadBuffers() {
	if tlsRecords == nil || tlsPlaintext == nil || tlsHandshake == nil {
		return
	}
	if tlsRecords(c.conn).Len()+tlsPlaintext(c.conn).Len()+tlsHandshake(c.conn).Len() == 0 {
		c.dropReadBuffers()
	}
}

func (c *tlsTransport) dropReadBuffers() {
	*tlsRecords(c.conn), *tlsHandshake(c.conn) = bytes.Buffer{}, bytes.Buffer{}
	tlsPlaintext(c.conn).Reset(nil)
	if c.lent != nil {
		readBuffers.Put(c.lent)
		c.lent = nil
	}
}
