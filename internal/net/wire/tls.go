package wire

import (
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"sync"
	"syscall"
)

// maxReplyBytes bounds what TLS may write by itself between two of our writes, such as answers to key updates.
const maxReplyBytes = 4 << 10

var errTooManyReplies = errors.New("the client asks TLS for more answers than it is sent frames")

// tlsTransport is what crypto/tls takes for its network connection. Until the upgrade it only passes bytes on. From
// then on it never blocks: TLS writes into a buffer, and reads only what has already come. TLS then merely transforms
// bytes, and its socket is polled, and written by the senders, like any other.
type tlsTransport struct {
	net.Conn // until the upgrade
	conn     *tls.Conn

	detached   bool
	descriptor uintptr          // during a call of open
	lent       *[ReadBytes]byte // from readBuffers, while TLS may have input in it

	mu      sync.Mutex // reading can make TLS write
	sealed  *Frames
	sealing bool
}

// Secure puts TLS over a connection, so that a Conn can later take it over.
func Secure(conn net.Conn, config *tls.Config) *tls.Conn {
	c := &tlsTransport{Conn: conn}
	c.conn = tls.Server(c, config)
	return c.conn
}

// Under returns the connection that Secure was given, from its result or from a ClientHelloInfo. Any other is its own.
func Under(conn net.Conn) net.Conn {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	if c, ok := conn.(*tlsTransport); ok {
		return c.Conn
	}
	return conn
}

// open is like readNow. TLS reads ahead, so only a false result shows that nothing more has come.
func (c *tlsTransport) open(fd uintptr, buffer []byte) (n int, ready bool) {
	c.descriptor = fd
	c.lendReadBuffer()
	n, err := c.conn.Read(buffer)
	if ready = n > 0 || err != syscall.EAGAIN; !ready {
		c.releaseReadBuffers()
	}
	return n, ready
}

// Read fails with EAGAIN if nothing has come. TLS takes that for a timeout, and can go on later.
func (c *tlsTransport) Read(into []byte) (int, error) {
	if !c.detached {
		return c.Conn.Read(into)
	}
	switch n, ready := readNow(c.descriptor, into); {
	case !ready:
		return 0, syscall.EAGAIN
	case n == 0:
		return 0, net.ErrClosed
	default:
		return n, nil
	}
}

// recordBytes bounds a record, of which a client can read nothing until all has come. On a slow link, a longer one would look like
// silence.
const recordBytes = 4 << 10

// seal exchanges frames for their records, or for nil if TLS has failed. Only the socket's writer may call it.
func (c *tlsTransport) seal(plain *Frames) *Frames {
	defer plain.Release()
	c.mu.Lock()
	c.sealed, c.sealing = c.sealed.WithRoom(len(plain.bytes)+len(plain.bytes)/128+32), true
	c.mu.Unlock()

	var err error
	for record := range slices.Chunk(plain.bytes, recordBytes) {
		_, err = c.conn.Write(record) // an error lasts
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	sealed := c.sealed
	c.sealed, c.sealing = nil, false
	if err != nil {
		return nil
	}
	return sealed
}

func (c *tlsTransport) Write(record []byte) (int, error) {
	if !c.detached {
		return c.Conn.Write(record)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sealed = c.sealed.WithRoom(len(record))
	if !c.sealing && len(c.sealed.bytes) > maxReplyBytes {
		return 0, errTooManyReplies
	}
	c.sealed.bytes = append(c.sealed.bytes, record...)
	return len(record), nil
}
