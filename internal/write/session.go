package write

import (
	"context"
	"errors"
	"time"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/protocol"
)

// A write whose user has no session does not use up its id. Its socket closes, and the write stays pending on the device,
// like one that was made a moment later.

// sessionGrace is how long such a socket waits for its node to hear that the session has ended.
const sessionGrace = 700 * time.Millisecond

var errNoSession = errors.New("the session rule does not hold")

// sessionCall returns what a mutator's ticket needs for levada.claim to test the session, or nil if there is no rule.
// A backend cannot say why a claim has failed, so if there is doubt, this runs the test too and may return errNoSession.
func (w *Writer) sessionCall(ctx context.Context, p pending, doubt bool) ([]byte, error) {
	policy, err := w.policyFor(p.schema())
	if err != nil {
		return nil, err
	}
	test, err := policy.SessionTest(p.claims)
	if test == nil {
		return nil, err
	}
	_, stored := w.sessionTests.Load(test.Name)
	if stored && !doubt {
		return test.Call, nil
	}
	r := w.pool.run(ctx, attempt{user: p.user(), patient: doubt, statements: []statement{
		w.history.expectLedger(),
		{sql: "SELECT levada.keep_session_test($1, $2, $3)", args: [][]byte{[]byte(test.Name), []byte(test.Text), test.Tables}},
		{
			sql: `SELECT levada.keep_session_test($1 || '.again', $2, $3), levada.keep_session_test($1 || '.tables', $4, NULL),
				levada.keep_session_test($1 || '.others', $5, $3) WHERE $2 <> ''`,
			args: [][]byte{[]byte(test.Name), []byte(test.Again), test.Tables, []byte(test.Read), []byte(test.Others)},
		},
		{sql: "SELECT levada.has_session($1)", args: [][]byte{test.Call}},
	}})
	if r.err != nil {
		return nil, r.err
	}
	if w.sessionTests.Store(test.Name, true); r.verdict != "t" {
		return nil, errNoSession
	}
	return test.Call, nil
}

// JudgeSession returns what to tell a client for which the node's copy has no session. The copy may only be behind, as it is
// for a user who has just signed up, and an app that heard of an ended session would ask that user to sign in again.
func (w *Writer) JudgeSession(ctx context.Context, s Socket, claims query.Values) *protocol.Error {
	if _, err := w.sessionCall(ctx, pending{claims: claims, schema: s.Schema}, true); err == errNoSession {
		return protocol.SessionEnded()
	}
	return protocol.SessionUnseen()
}
