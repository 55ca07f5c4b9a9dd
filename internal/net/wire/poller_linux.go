package wire

import (
	"os"
	"runtime"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// wakeBatch is how many sessions are woken before others get a turn. Go shares its cores equally among the goroutines
// that can run, so thousands at once would keep heartbeats and ticks waiting for seconds.
const wakeBatch = 128

// Poller watches the sockets of idle sessions, which then need no goroutine: no stack to keep, and none to scan.
type Poller struct {
	file *os.File
	raw  syscall.RawConn

	mu      sync.Mutex
	sockets map[int32]Waker // by descriptor; an event for one that was reused wakes a session in vain, no more
}

// NewPoller returns nil on a system that has none.
func NewPoller() (*Poller, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	// As a non-blocking file it is waited for by the runtime's own poller, and has no thread.
	err = unix.SetNonblock(fd, true)
	p := &Poller{file: os.NewFile(uintptr(fd), "epoll"), sockets: map[int32]Waker{}}
	if err == nil {
		p.raw, err = p.file.SyscallConn()
	}
	if err != nil {
		p.Close()
		return nil, err
	}
	go p.run()
	return p, nil
}

// Close ends the watching.
func (p *Poller) Close() { _ = p.file.Close() }

func (p *Poller) run() {
	events := make([]unix.EpollEvent, wakeBatch)
	_ = p.raw.Read(func(epoll uintptr) (done bool) { // until the file is closed
		for {
			n, err := unix.EpollWait(int(epoll), events, 0)
			for _, event := range events[:max(n, 0)] {
				p.mu.Lock()
				s := p.sockets[event.Fd]
				p.mu.Unlock()
				if s != nil {
					s.Wake()
				}
			}
			if n < len(events) && err != unix.EINTR {
				return false
			}
			runtime.Gosched()
		}
	})
}

// Add reports whether the connection can be watched.
func (p *Poller) Add(s *Conn, w Waker) bool {
	if s.raw == nil {
		return false
	}
	fd, ok := p.control(s.raw, unix.EPOLL_CTL_ADD, unix.EPOLLONESHOT)
	if ok {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.sockets[fd], s.descriptor = w, fd
	}
	return ok
}

// Watch has the connection's Waker called once, as soon as there is input. It reports false if the connection has ended.
func (p *Poller) Watch(s *Conn) bool {
	_, ok := p.control(s.raw, unix.EPOLL_CTL_MOD, unix.EPOLLIN|unix.EPOLLONESHOT)
	return ok
}

// Remove undoes Add.
func (p *Poller) Remove(s *Conn, w Waker) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.sockets[s.descriptor] == w {
		delete(p.sockets, s.descriptor)
	}
}

func (p *Poller) control(conn syscall.RawConn, op int, events uint32) (descriptor int32, ok bool) {
	_ = p.raw.Control(func(epoll uintptr) {
		_ = conn.Control(func(fd uintptr) {
			descriptor = int32(fd)
			ok = unix.EpollCtl(int(epoll), op, int(fd), &unix.EpollEvent{Events: events, Fd: descriptor}) == nil
		})
	})
	return descriptor, ok
}
