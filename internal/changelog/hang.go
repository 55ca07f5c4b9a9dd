package changelog

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/nats-io/nats.go"
)

// A server whose disk hangs keeps its routes. The others elect a new leader, but it cannot learn that, so it goes on answering
// in that one's place, from what it had. The NATS server has no call that silences it without the locks which the hung write
// holds. So its process must end.

const (
	wellSubject = "levada.well"
	// A slow disk must not be taken for one that hangs. Checks are counted, so a pause of the process counts for nothing.
	hungChecks = 20
)

// hangWatch tells a server's own hang from one that most servers share. Ending all of those would also stop the live
// batches, which need no disk.
type hangWatch struct {
	server *Server
	conn   *nats.Conn
	waited atomic.Int64 // the checks for which the present look at JetStream has lasted
}

// watchForHang calls the configuration's Hung, and returns, if this server's disk hangs while a majority is well without it.
func (s *Server) watchForHang(ctx context.Context, conn *nats.Conn) {
	w := &hangWatch{server: s, conn: conn}
	if _, err := conn.Subscribe(wellSubject, w.answer); err != nil {
		return // the connection is closed
	}
	go func() {
		for sleep(ctx, checkGap) {
			lastSequence(s.nats.Load()) // it takes the locks under which Raft and the stream write
			w.waited.Store(0)
		}
	}()
	for sleep(ctx, checkGap) {
		if w.waited.Add(1) > hungChecks && s.config.Hung != nil && w.majorityIsWell(ctx) && w.waited.Load() > hungChecks {
			s.config.Hung(fmt.Errorf("the disk of %s has hung for %v, which keeps the log's other servers from storing: "+
				"mend it, and start this process again", s.config.Dir, hungChecks*checkGap))
			return
		}
	}
}

func (w *hangWatch) answer(question *nats.Msg) {
	if w.waited.Load() < hungChecks/4 {
		_ = question.Respond(nil) // the asker tries again
	}
}

func (w *hangWatch) majorityIsWell(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, checkGap)
	defer cancel()
	answers, err := w.conn.SubscribeSync(w.conn.NewInbox())
	if err != nil {
		return false
	}
	defer answers.Unsubscribe()
	err = w.conn.PublishRequest(wellSubject, answers.Subject, nil)
	for well := 0; err == nil && 2*well <= w.server.config.size(); well++ {
		_, err = answers.NextMsgWithContext(ctx)
	}
	return err == nil
}
