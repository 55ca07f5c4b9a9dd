package write

import (
	"errors"
	"strconv"
	"sync/atomic"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/protocol"
)

// A mutator may fail for what it finds under a name that has passed to another column. So its backend's verdict stands only if
// no such question to the operator has been open since its attempt began: see levada.expect_no_questions.

// questionTurns is the latest value of levada.turns_of_questions that the node has heard of.
type questionTurns struct{ atomic.Int64 }

// learn takes the error of a rejection, which may tell of a later value, and returns the latest.
func (q *questionTurns) learn(err error) int64 {
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok && failure.TableName == "question_turns" {
		if turns, err := strconv.ParseInt(failure.Detail, 10, 64); err == nil {
			q.Store(turns)
		}
	}
	return q.Load()
}

func expectNoQuestions(p pending, why *protocol.Error) []statement {
	if why.Code != protocol.Mutator || why == unclaimed {
		return nil
	}
	return []statement{{sql: "SELECT levada.expect_no_questions($1)", args: [][]byte{strconv.AppendInt(nil, p.questionTurns, 10)}}}
}
