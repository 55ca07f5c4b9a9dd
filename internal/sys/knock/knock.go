// Package knock finds out what kind of server has an address, after a connection to it has failed without a reason.
//
// A driver cannot tell a wrong port from a server that is still starting: both hang up, or say nothing. Any goroutine may
// call At.
package knock

import (
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"time"
)

// Answer says what is at an address, in words that fit "it is ...".
type Answer string

// Any other Answer describes a server of some other kind.
const (
	Nothing  Answer = "" // it took no connection, or said nothing, so it may yet become anything
	Postgres Answer = "Postgres"
	NATS     Answer = "NATS"
)

const (
	patience = 700 * time.Millisecond // for each step

	// Postgres answers the first with one byte. A server that reads lines waits for the second.
	askForTLS  = "\x00\x00\x00\x08\x04\xd2\x16\x2f"
	endOfLines = "\r\n\r\n"
)

// At sends a few bytes, with no credentials, and names whatever answers.
func At(network, address string) Answer {
	conn, err := net.DialTimeout(network, address, patience)
	if err != nil {
		return Nothing
	}
	defer conn.Close()
	reply := make([]byte, 32)
	for _, words := range []string{askForTLS, endOfLines} {
		_ = conn.SetDeadline(time.Now().Add(patience))
		_, _ = conn.Write([]byte(words)) // the server may have spoken first, and hung up
		if n, err := conn.Read(reply); n > 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
			return name(string(reply[:n]))
		}
	}
	return Nothing
}

func name(reply string) Answer {
	begins := func(prefix string) bool { return strings.HasPrefix(reply, prefix) }
	switch {
	case reply == "":
		return Nothing
	case reply == "S", reply == "N", begins("E"), begins("NE"), begins("SE"), begins("S\x15"): // an error may follow that byte
		return Postgres
	case begins("INFO"):
		return NATS
	case begins("HTTP/"):
		return "a web server"
	case begins("\x15\x03"):
		return "a server that wants TLS from the first byte"
	}
	return Answer(fmt.Sprintf("a server that answers %q", reply))
}
