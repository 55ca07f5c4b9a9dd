package gateway

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/net/egress"
	"github.com/levada-sync/levada/internal/session/resume"
	"github.com/levada-sync/levada/protocol"
)

// verification stands between the engine and the socket of a client that has given its keys or a brief content. By those,
// the engine may have mistaken a row for another, and no client is ever to be sent a wrong patch. So the first patch waits
// here until the client has agreed that the rows which it keeps are the ones that the node means.
type verification struct {
	*socket
	patience time.Duration
	replica  resume.Verifiable // until the first patch has been made; only the group's task uses it

	waiting  atomic.Bool // the first patch is delayed, and the engine makes no other
	verified chan struct{}
}

func newVerification(s *socket, replica resume.Verifiable, patience time.Duration) *verification {
	return &verification{socket: s, replica: replica, patience: patience, verified: make(chan struct{}, 1)}
}

func (v *verification) Busy() bool { return v.waiting.Load() || v.socket.Busy() }

func (v *verification) SendPatch(frame []byte, burst bool) {
	var question *protocol.Verify
	if v.replica != nil {
		question, v.replica = v.replica.Verify(), nil
	}
	if question == nil {
		v.socket.SendPatch(frame, burst)
		return
	}
	v.waiting.Store(true)
	v.socket.Send(question)
	go v.sendOnceVerified(slices.Clone(frame), v.Withhold(len(frame)))
}

func (v *verification) sendOnceVerified(patch []byte, release func()) {
	defer release()
	select {
	case <-v.verified:
		v.socket.SendPatch(patch, false)
		v.waiting.Store(false)
	case <-time.After(v.patience):
		v.socket.Close(egress.ErrSlow)
	case <-v.socket.ctx.Done():
	}
}

// takeAnswer takes the client's verified message. The receiver may be nil.
func (v *verification) takeAnswer() error {
	if v != nil && v.waiting.Load() {
		select {
		case v.verified <- struct{}{}:
			return nil
		default:
		}
	}
	return protocol.Errorf(protocol.BadMessage, "the node has asked for nothing to be verified")
}
