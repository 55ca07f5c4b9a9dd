package stream

import (
	"io"
	"net"
	"syscall"
	"testing"
	"time"
)

func TestASocketIsQuietOnlyWhileMessagesGather(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	defer listener.Close()
	socket, err := net.Dial("tcp", listener.Addr().String())
	must(err)
	defer socket.Close()
	postgres, err := listener.Accept()
	must(err)
	defer postgres.Close()
	raw, err := tcpOf(socket).SyscallConn()
	must(err)
	wakesAt := func() (bytes int) {
		must(raw.Control(func(fd uintptr) {
			bytes, err = syscall.GetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVLOWAT)
		}))
		must(err)
		return bytes
	}

	s := &Conn{Options: Options{Pause: 20 * time.Millisecond, Silence: time.Minute}, Socket: socket, source: socket}
	for wasQuiet, tries := false, 0; !wasQuiet; tries++ {
		if tries == 1000 {
			t.Fatal("each packet wakes a thread")
		}
		_, err := postgres.Write([]byte{1})
		must(err)
		read := make(chan error, 1)
		s.drained = true
		go func() { _, err := io.ReadFull(s, make([]byte, 1)); read <- err }()
		for ; len(read) == 0; time.Sleep(time.Millisecond) {
			wasQuiet = wasQuiet || wakesAt() == quietBytes
		}
		if must(<-read); wakesAt() != 1 {
			t.Fatal("a short message would wake nobody")
		}
	}
}
