package gateway

import (
	"os"
	"runtime"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// poller watches the sockets of idle sessions, which then need no goroutine: no stack to keep, and none to scan.
type poller struct {
	file *os.File
	raw  syscall.RawConn

	mu      sync.Mutex
	sockets map[int32]*socket // by descriptor; an event for one that was reused wakes a session in vain, no more
}

func newPoller() (*poller, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	// As a non-blocking file it is waited for by the runtime's own poller, and holds no thread.
	err = unix.SetNonblock(fd, true)
	p := &poller{file: os.NewFile(uintptr(fd), "epoll"), sockets: map[int32]*socket{}}
	if err == nil {
		p.raw, err = p.file.SyscallConn()
	}
	if err != nil {
		p.close()
		return nil, err
	}
	go p.run()
	return p, nil
}

func (p *poller) close() { _ = p.file.Close() }

func (p *poller) run() {
	// Go shares its cores equally among the goroutines that can run, so thousands at once would hold up the ticks.
	const readBatch = 128
	events := make([]unix.EpollEvent, readBatch)
	_ = p.raw.Read(func(epoll uintptr) (done bool) { // until the file is closed
		for {
			n, err := unix.EpollWait(int(epoll), events, 0)
			for _, event := range events[:max(n, 0)] {
				p.mu.Lock()
				s := p.sockets[event.Fd]
				p.mu.Unlock()
				if s != nil {
					s.wake()
				}
			}
			if n < len(events) && err != unix.EINTR {
				return false
			}
			runtime.Gosched()
		}
	})
}

// add reports whether the socket can be watched.
func (p *poller) add(s *socket) bool {
	fd, ok := p.control(s.raw, unix.EPOLL_CTL_ADD, unix.EPOLLONESHOT)
	if ok {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.sockets[fd], s.descriptor = s, fd
	}
	return ok
}

// watch has the socket woken once, as soon as there is input.
func (p *poller) watch(s *socket) {
	if _, ok := p.control(s.raw, unix.EPOLL_CTL_MOD, unix.EPOLLIN|unix.EPOLLONESHOT); !ok {
		s.close(nil)
	}
}

func (p *poller) remove(s *socket) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.sockets[s.descriptor] == s {
		delete(p.sockets, s.descriptor)
	}
}

func (p *poller) control(conn syscall.RawConn, op int, events uint32) (descriptor int32, ok bool) {
	_ = p.raw.Control(func(epoll uintptr) {
		_ = conn.Control(func(fd uintptr) {
			descriptor = int32(fd)
			ok = unix.EpollCtl(int(epoll), op, int(fd), &unix.EpollEvent{Events: events, Fd: descriptor}) == nil
		})
	})
	return descriptor, ok
}
