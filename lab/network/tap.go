package network

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/gobwas/ws"
)

// tapBacklog is how many frames the tap reads ahead of a guest. A guest gets some tens a second.
const tapBacklog = 1 << 14

// StartTap starts a relay that tells guests when each of a node's messages arrived, and returns its address. It runs until
// ctx ends.
//
// A browser shows a page only when it handles a message, which on a busy page can be many seconds after the message came.
// The checker would blame the node for that. So a guest dials ws://TAP/NODE/sync in place of ws://NODE/sync. The tap
// reads from the node without waiting for the guest, and puts {"arrived_us": TIME} before each message. If the nodes
// ask for TLS, it is the tap that speaks it.
func StartTap(ctx context.Context, d *Dialer) (addr string, err error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	go func() {
		for {
			guest, err := listener.Accept()
			if err != nil {
				return
			}
			go relay(ctx, guest, d)
		}
	}()
	return listener.Addr().String(), nil
}

// relay passes every failure on as a closed connection, which is all that a browser could tell of it.
func relay(ctx context.Context, guest net.Conn, d *Dialer) {
	defer guest.Close()
	fromGuest := bufio.NewReader(guest)
	request, err := http.ReadRequest(fromGuest)
	if err != nil {
		return
	}
	request.Host, request.URL.Path, _ = strings.Cut(strings.TrimPrefix(request.URL.Path, "/"), "/")
	request.URL.Path = "/" + request.URL.Path
	node, err := d.DialContext(ctx, "tcp", request.Host)
	if err != nil {
		return
	}
	if node, err = d.secure(ctx, node, request.Host); err != nil {
		return
	}
	defer node.Close()
	if request.Write(node) != nil {
		return
	}
	go func() {
		_, _ = io.Copy(node, fromGuest)
		node.Close()
	}()
	backlog := make(chan []byte, tapBacklog)
	go stampMessages(bufio.NewReader(node), backlog)
	for data := range backlog {
		if _, err := guest.Write(data); err != nil {
			node.Close() // which soon ends the backlog
		}
	}
}

// stampMessages passes on a node's answer to an upgrade, and then its frames, until the connection ends.
func stampMessages(node *bufio.Reader, backlog chan<- []byte) {
	defer close(backlog)
	for line := []byte(nil); string(line) != "\r\n"; backlog <- line {
		var err error
		if line, err = node.ReadBytes('\n'); err != nil {
			return
		}
	}
	for {
		frame, err := readFrame(node)
		if err != nil {
			return
		}
		if op := frame.Header.OpCode; op == ws.OpText || op == ws.OpBinary {
			backlog <- ws.MustCompileFrame(ws.NewTextFrame(fmt.Appendf(nil, `{"arrived_us":%d}`, time.Now().UnixMicro())))
		}
		backlog <- ws.MustCompileFrame(frame)
	}
}

// readFrame takes no more memory than the bytes that have come, whatever length the header claims.
func readFrame(from io.Reader) (frame ws.Frame, err error) {
	if frame.Header, err = ws.ReadHeader(from); err != nil {
		return frame, err
	}
	var payload bytes.Buffer
	_, err = io.CopyN(&payload, from, frame.Header.Length)
	frame.Payload = payload.Bytes()
	return frame, err
}
