package httpapi

import (
	"bytes"
	"encoding/json"
	"errors"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/levada-sync/levada/internal/session/gateway"
	"github.com/levada-sync/levada/protocol"
)

// mostDepth leaves room for the message around a body, within the 10,000 levels that a decoder takes.
const mostDepth = 9990

// decodeBody gives decode the request's JSON, or nil if it has none. What that keeps must be within decodedFactor times
// the text. It reads any type of content, since curl sends another by default.
func (s *Server) decodeBody(q *request, mostBytes int, decode func(body json.RawMessage) error) error {
	if q.ContentLength == 0 {
		return decode(nil)
	}
	_ = q.control.SetReadDeadline(time.Now().Add(transferTime))
	text, release, err := s.bodies.Read(q.Body, mostBytes, &q.user.bodies.Budget)
	if _, isFull := errors.AsType[*protocol.Error](err); isFull {
		return err
	} else if err == gateway.ErrLongBody {
		return errTooLarge
	} else if err != nil {
		return badRequest("the body did not come whole within %v", transferTime)
	}
	_ = q.control.SetReadDeadline(time.Time{})
	err = q.retain(q.retained + decodedFactor*len(text))
	if release(); err != nil {
		return err
	} else if err := q.pay(q.Context(), decodedFactor*len(text)); err != nil {
		return err
	}
	paid := decodedFactor * len(text)
	ctx, cancel := q.patiently()
	defer cancel()
	took, err := s.bodies.Decode(ctx, text, &q.user.bodies, func() error {
		if text = bytes.TrimSpace(bytes.TrimPrefix(text, []byte("\uFEFF"))); len(text) == 0 {
			return decode(nil)
		} else if err := checkJSON(text); err != nil {
			return err
		}
		return decode(text)
	})
	q.owe(int(took.Seconds()*bytesPerCoreSecond) - paid) // some JSON costs far more than its length tells
	return err
}

func checkJSON(text []byte) error {
	if !utf8.Valid(text) {
		return badRequest("the body is not UTF-8")
	} else if !json.Valid(text) {
		return badRequest("the body is not JSON: %v", json.Unmarshal(text, new(json.RawMessage)))
	} else if bytes.Count(text, []byte("["))+bytes.Count(text, []byte("{")) <= mostDepth {
		return nil
	}
	for d := tokensOf(text); d.StackDepth() <= mostDepth; {
		if _, err := d.ReadToken(); err != nil {
			return nil
		}
	}
	return badRequest("the body may be nested %d deep", mostDepth)
}

// tokensOf takes all that encoding/json does.
func tokensOf(text []byte) *jsontext.Decoder {
	return jsontext.NewDecoder(bytes.NewBuffer(text), jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
}
