package httpapi

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"

	"github.com/levada-sync/levada/client/replica"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/declare"
	"github.com/levada-sync/levada/protocol"
)

const megabyte = 1 << 20

func allocatedBy(work func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}

// filled returns about a megabyte of items, in which # stands for each one's number.
func filled(item string) string {
	var items []string
	for size := 0; size < megabyte-100; size += len(items[len(items)-1]) + 1 {
		items = append(items, strings.ReplaceAll(item, "#", fmt.Sprint(len(items))))
	}
	return strings.Join(items, ",")
}

// worstValues are the JSON texts that cost most for their length.
func worstValues() map[string]string {
	const depth = mostDepth - 10
	return map[string]string{
		"objects":      "[" + filled("{}") + "]",
		"lists":        "[" + filled("[]") + "]",
		"numbers":      "[" + filled("0") + "]",
		"strings":      "[" + filled(`"<"`) + "]",
		"small fields": "[" + filled(`{"":0}`) + "]",
		"one name":     "{" + filled(`"":0`) + "}",
		"many names":   "{" + filled(`"#":0`) + "}",
		"markup":       `"` + strings.Repeat("<", megabyte) + `"`,
		"digits":       strings.Repeat("7", megabyte),
		"depth": strings.Repeat(`{"b":0,"a":`, depth) + `"` + strings.Repeat("x", megabyte-12*depth) + `"` +
			strings.Repeat("}", depth),
	}
}

func TestWhatABodyAllocatesIsInProportionToItsLength(t *testing.T) {
	signature := &declare.Signature{Text: []byte(`{"from": "post", "where": ["id", "in", {"param": "ids", "max": 10}]}`)}
	write := func(body []byte) {
		if ops, err := opsOf(body); err == nil {
			_, _ = encodeOps(ops)
		}
	}
	read := func(body []byte) { _, _ = new(options).instantiate(signature, body) }
	for name, value := range worstValues() {
		for use, c := range map[string]struct {
			form  string
			work  func(body []byte)
			times int // all that it allocates, with the garbage, which the race detector adds to
		}{
			"check":        {"%s", func(body []byte) { _ = checkJSON(body) }, 3},
			"meaning":      {"%s", func(body []byte) { meaningOf("/mutate/m", body) }, 60},
			"operations":   {`{"ops":%s}`, write, 8},
			"a value":      {`{"ops":[{"insert":"t","row":{"c":%s}}]}`, write, 12},
			"a row":        {`{"ops":[{"insert":"t","row":%s}]}`, write, 48},
			"kept columns": {`{"ops":[{"insert":"t","keep":%s}]}`, write, 100},
			"params":       {"%s", read, 48},
			"a param":      {`{"ids":%s}`, read, 4},
		} {
			body := fmt.Appendf(nil, c.form, value)
			if bytes := allocatedBy(func() { c.work(body) }); bytes > c.times*len(body) {
				t.Errorf("%s as %s took %d times its length", name, use, bytes/len(body))
			}
		}
	}
}

func TestABodyThatNoMessageCouldCarryIsRefusedAsWrong(t *testing.T) {
	nested := func(depth int) []byte { return []byte(strings.Repeat("[", depth) + strings.Repeat("]", depth)) }
	if err := checkJSON(nested(mostDepth)); err != nil {
		t.Error(err)
	}
	if err := checkJSON(nested(mostDepth + 1)); err == nil || problemOf(err).status != http.StatusBadRequest {
		t.Errorf("got %v", err)
	}
	_, err := opsOf([]byte(`{"ops":[` + filled("{}") + `]}`))
	if problemOf(err).status != http.StatusRequestEntityTooLarge {
		t.Errorf("got %v", err)
	}
}

func randomJSON(random *rand.Rand, depth int) string {
	pick := func(from ...string) string { return from[random.IntN(len(from))] }
	text := func() string {
		return `"` + pick("", "a", "b", `\u0061`, "é", "<&>", `\"\\\/`, `\b\f\n\u0001`,
			"\u2028\x7f", `\ud800`, `\ud83d\ude00`, "\uffff") + `"`
	}
	var items []string
	switch kind := random.IntN(min(2+depth, 5)); kind {
	case 0:
		return text()
	case 1:
		return pick("null", "true", "false", "0", "-0", "1.50", "1E+400", "12345678901234567890123")
	case 2:
		for range random.IntN(4) {
			items = append(items, randomJSON(random, depth-1))
		}
		return "[" + strings.Join(items, pick(",", " ,\n")) + "]"
	}
	for range random.IntN(6) {
		items = append(items, text()+pick(":", " : ")+randomJSON(random, depth-1))
	}
	return "{" + strings.Join(items, pick(",", ", ")) + " }"
}

// A key that Postgres has from an earlier release must still stand for the same write.
func TestTheMeaningOfABodyIsTheHashOfItsDecodedTree(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for i := range 5000 {
		var body json.RawMessage
		if i > 0 {
			body = json.RawMessage(randomJSON(random, 4))
		}
		tree, _ := query.Decode(body)
		text, _ := json.Marshal([]any{"/mutate/<é>", tree})
		if sum := sha256.Sum256(text); meaningOf("/mutate/<é>", body) != fmt.Sprintf("%x", sum[:16]) {
			t.Fatalf("%s does not mean %s", body, text)
		}
	}
}

// counter is a response that keeps nothing, and whose caller leaves after some bytes.
type counter struct {
	http.ResponseWriter
	bytes, longest, leavesAfter int
	leave                       func()
}

func (c *counter) Write(text []byte) (int, error) {
	if c.bytes, c.longest = c.bytes+len(text), max(c.longest, len(text)); c.bytes >= c.leavesAfter {
		c.leave()
	}
	return len(text), nil
}

// thread returns one root row, with many comments by one author who has a long profile.
func thread(t *testing.T, comments int, profile string) []replica.Row {
	const columns = `"key": [0], "columns": [{"name": "id", "type": {"kind": "int", "name": "int4"}},
		{"name": "of", "type": {"kind": "int", "name": "int4"}}, {"name": "text", "type": {"kind": "text", "name": "text"}}]`
	r, err := replica.New(fmt.Appendf(nil, `{"tables": [{"id": 1, "name": "post", %s}, {"id": 2, "name": "comment", %[1]s},
		{"id": 3, "name": "person", %[1]s}]}`, columns))
	if err != nil {
		t.Fatal(err)
	}
	insert := func(table string, id int, text string) {
		quoted, _ := json.Marshal(text)
		op := protocol.Op{Insert: table, Row: replica.Values{"id": fmt.Append(nil, id), "of": []byte("0"), "text": quoted}}
		err = errors.Join(err, r.Try(nil, func(tx *replica.Tx) error { return tx.Apply(op) }))
	}
	insert("post", 0, "")
	insert("person", 0, profile)
	for id := range comments {
		insert("comment", id, "hi")
	}
	q, failed := r.Compile([]byte(`{"from": "post", "limit": 1,
		"related": {"comments": {"from": "comment", "on": {"of": "id"},
		"related": {"author": {"from": "person", "on": {"id": "of"}}}}}}`), nil, nil)
	if err = errors.Join(err, failed); err != nil {
		t.Fatal(err)
	}
	return r.Answer(q, nil)
}

func TestAnAnswerIsSentAndPaidForAtAnyDepth(t *testing.T) {
	const comments = 100
	rows := thread(t, comments, strings.Repeat("x", megabyte))
	all := &users{mostRequests: 2}
	send := func(leavesAfter int) (out *counter, allocated int, err error) {
		ctx, leave := context.WithCancel(t.Context())
		out = &counter{ResponseWriter: httptest.NewRecorder(), leavesAfter: leavesAfter, leave: leave}
		q := &request{w: out, control: http.NewResponseController(out)}
		q.Request = httptest.NewRequestWithContext(ctx, "GET", "/", nil)
		q.share, _ = all.enter("a")
		defer q.leave()
		allocated = allocatedBy(func() { err = q.sendRows("", page{rows: rows}, "") })
		return out, allocated, err
	}
	if out, allocated, err := send(2 * comments * megabyte); err != nil || out.bytes < comments*megabyte ||
		out.longest > 2*megabyte || allocated > 8*megabyte {
		t.Errorf("%d bytes were sent, up to %d at once, and %d allocated: %v", out.bytes, out.longest, allocated, err)
	}
	if out, _, err := send(3 * megabyte); err == nil || out.bytes > 5*megabyte {
		t.Errorf("%d bytes were sent to a caller that had left: %v", out.bytes, err)
	}
	other, _ := all.enter("a")
	_ = other.retain(mostUserBytes)
	if out, _, err := send(megabyte); problemOf(err).status != http.StatusTooManyRequests || out.bytes > 0 {
		t.Errorf("%d bytes were sent from a buffer that there was no room for: %v", out.bytes, err)
	}
}

func TestAnAnswerIsBoundedThoughItsRequestIsAlone(t *testing.T) {
	s, _ := (&users{mostRequests: 1}).enter("a")
	r := &reader{share: s, replica: part{share: s}, answer: part{share: s}, stepping: t.Context()}
	_ = r.replica.keep(megabyte)
	const most = mostUserBytes / bytesPerShown
	for rows, want := range map[int]error{most: nil, 2 * most: errRepeats} {
		if err := untilStopped(func() { r.payToll(1, rows) }); err != want {
			t.Errorf("%d rows gave %v", rows, err)
		}
	}
}
