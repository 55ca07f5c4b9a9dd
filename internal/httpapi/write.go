package httpapi

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/levada-sync/levada/client/core"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/session/gateway"
	"github.com/levada-sync/levada/protocol"
)

const (
	keyHeader    = "Idempotency-Key"
	mostKeyBytes = 255
)

// saved is the answer to a write.
type saved struct {
	Position string          `json:"position"`
	IDs      []madeID        `json:"ids,omitempty"`
	Value    json.RawMessage `json:"value,omitempty"`
	Skipped  bool            `json:"skipped,omitempty"`
}

type madeID struct {
	Table string `json:"table"`
	ID    string `json:"id"`
}

// submission is a write whose operations have been encoded, since decoded ones take many times their text.
type submission struct {
	protocol.Write
	ops []byte
}

// sendOn sends it as a client's next write.
func (w *submission) sendOn(to *writer) error {
	w.ID, w.Settled = to.last+1, to.last
	if w.ops == nil {
		return to.send(&w.Write, protocol.MaxWriteBytes)
	}
	head, err := protocol.Marshal(&w.Write)
	if err != nil {
		return err
	}
	return to.sendText(protocol.MaxWriteBytes, head[:len(head)-1], []byte(`,"ops":`), w.ops, []byte("}"))
}

func (s *Server) write(q *request) error {
	return s.settle(q, func(body json.RawMessage) (*submission, error) {
		ops, err := opsOf(body)
		if err != nil {
			return nil, err
		}
		_, schema, err := s.declarations()
		if err != nil {
			return nil, err
		}
		leaveIDsToPostgres(schema, ops)
		return encodeOps(ops)
	})
}

func opsOf(body json.RawMessage) ([]protocol.Op, error) {
	const form = `the body must be like {"ops": [{"insert": "TABLE", "row": {…}}]}`
	var given struct {
		Ops []protocol.Op `json:"ops"`
	}
	err := gateway.CountOps(body)
	if err == nil && body != nil {
		d := json.NewDecoder(bytes.NewReader(body))
		d.DisallowUnknownFields()
		err = d.Decode(&given)
	}
	if _, tooMany := errors.AsType[*protocol.Error](err); tooMany {
		return nil, err
	} else if err != nil {
		return nil, badRequest("%s: %.200s", form, strings.TrimPrefix(err.Error(), "json: "))
	} else if len(given.Ops) == 0 {
		return nil, badRequest(form)
	}
	return given.Ops, nil
}

func encodeOps(ops []protocol.Op) (*submission, error) {
	var text bytes.Buffer
	e := json.NewEncoder(&text)
	e.SetEscapeHTML(false)
	if err := e.Encode(ops); err != nil {
		return nil, badRequest("%v", err)
	}
	return &submission{ops: bytes.TrimSpace(text.Bytes())}, nil
}

// leaveIDsToPostgres gives a temporary id to each insert that leaves its id to Postgres.
func leaveIDsToPostgres(schema *row.Schema, ops []protocol.Op) {
	temporary := core.FirstTemporaryID(mathrand.Uint64())
	for i, op := range ops {
		t := schema.TableCalled(op.Insert)
		if t == nil || op.Serial != "" {
			continue
		} else if ops[i].Serial = lackingID(t, op.Row); ops[i].Serial == "" {
			continue
		} else if op.Row == nil {
			ops[i].Row = map[string]json.RawMessage{}
		}
		ops[i].Row[ops[i].Serial] = strconv.AppendInt(nil, temporary+int64(i), 10)
	}
}

// lackingID names the integer column of the key that a new row lacks. Of several, only one with a sequence is surely
// the row's own id: another may default to its tenant.
func lackingID(t *row.Table, values map[string]json.RawMessage) string {
	given := row.ByColumn(t, values)
	lacking := slices.DeleteFunc(slices.Clone(t.Key), func(column int) bool { return given[column] != nil })
	for _, column := range lacking {
		if t.Type(column).Kind == row.Int && (len(lacking) == 1 || t.Columns[column].Serial) {
			return t.Columns[column].Name
		}
	}
	return ""
}

func (s *Server) mutate(q *request) error {
	return s.settle(q, func(body json.RawMessage) (*submission, error) {
		if q.PathValue("name") == "" {
			return nil, badRequest("give the mutator's name, as in /mutate/NAME")
		}
		return &submission{Write: protocol.Write{Mutator: q.PathValue("name"), Args: body, Bigints: true}}, nil
	})
}

// settle gives every write a key, so that it can be sent again on another connection, here or by the caller.
func (s *Server) settle(q *request, writeOf func(body json.RawMessage) (*submission, error)) error {
	s.writes.Add(1)
	if q.who.SignedOut {
		return protocol.Errorf(protocol.Unauthorized, `a write needs the header "Authorization: Bearer TOKEN"`)
	}
	key, err := keyOf(q.Request)
	if err != nil {
		return err
	}
	q.w.Header().Set(keyHeader, key)
	o := q.options()
	seen, err := parsePosition(o.one(positionOption))
	if err = cmp.Or(err, o.done()); err != nil {
		return err
	}
	var w *submission
	err = s.decodeBody(q, protocol.MaxWriteBytes, func(body json.RawMessage) (err error) {
		if w, err = writeOf(body); err == nil {
			w.Basis, w.Key = seen.basis, hashed([]byte(key))+"."+meaningOf(q.URL.Path, body)
		}
		return err
	})
	if err != nil {
		return err
	}

	ctx, cancel := q.patiently()
	defer cancel()
	outcome, sent, err := s.submit(ctx, q, w)
	if reason, _ := errors.AsType[*protocol.Error](err); err != nil && sent {
		return protocol.Errorf(unknown, "the write may yet be saved (%s)", cmp.Or(reason, errClosed).Message)
	} else if err != nil {
		return err
	} else if outcome.rejection != nil {
		return outcome.rejection
	}
	answer := saved{Position: outcome.at.String(), Value: outcome.Value, Skipped: outcome.Skipped}
	for _, made := range outcome.IDs {
		answer.IDs = append(answer.IDs, madeID{made[0], strings.Trim(made[1], `"`)})
	}
	q.answer(http.StatusOK, answer)
	return nil
}

// keyOf takes a key with or without quotes. An empty one is a script's unset variable, and would protect nothing.
func keyOf(r *http.Request) (string, error) {
	given := r.Header.Values(keyHeader)
	if len(given) == 0 {
		return rand.Text(), nil
	}
	key := strings.Trim(given[0], `"`)
	if len(given) > 1 || key == "" || len(key) > mostKeyBytes {
		return "", badRequest("give one %s, of 1 to %d bytes", keyHeader, mostKeyBytes)
	}
	return key, nil
}

func hashed(text []byte) string {
	sum := sha256.Sum256(text)
	return fmt.Sprintf("%x", sum[:16])
}
