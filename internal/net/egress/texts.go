package egress

import (
	"slices"
	"strconv"

	"github.com/levada-sync/levada/protocol"
)

// appendHeartbeat does without the JSON encoder, for the one text frame that is sent all the time.
func appendHeartbeat(dst []byte, beat *protocol.Beat) []byte {
	dst = strconv.AppendInt(append(dst, `{"type":"beat","behind_ms":`...), beat.BehindMS, 10)
	if beat.Idle {
		dst = append(dst, `,"idle":true`...)
	}
	if beat.RestMS > 0 {
		dst = strconv.AppendInt(append(dst, `,"rest_ms":`...), beat.RestMS, 10)
	}
	return append(dst, '}')
}

// schemaFrame does without it too, since every client is sent the same large text at once, and the encoder would check
// it for each. The id is digits, letters and a dash.
func schemaFrame(m *protocol.Schema) []byte {
	return slices.Concat([]byte(`{"type":"schema","schema_id":"`+m.ID+`","schema":`), m.Schema, []byte("}"))
}

// welcomeFrame keeps the schema from the encoder for the same reason.
func welcomeFrame(w protocol.Welcome) []byte {
	schema := w.Schema
	w.Schema = nil
	text, _ := protocol.Marshal(&w) // it has no raw JSON
	if len(schema) == 0 {
		return text
	}
	return slices.Concat(text[:len(text)-1], []byte(`,"schema":`), schema, []byte("}"))
}
