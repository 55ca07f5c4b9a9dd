package client

import (
	"encoding/json"
	"math"
	"math/big"
	"net"
	"reflect"
	"strings"
	"testing"
	"time"
)

type blob []byte

type upload struct {
	Data  []byte
	Named *blob
	Empty []byte
	Count *big.Int
	Own   map[string]string
}

func TestBytesAndOwnFieldsTravelAsTheBackendSpellsThem(t *testing.T) {
	sent := upload{[]byte{0, 255, 1}, &blob{2}, []byte{}, big.NewInt(5),
		map[string]string{"$$bytes": `,"$bytes":`, "$bigint": "5", "$bytes": `\x01`}}
	const spelled = `{"Data":{"$bytes":"\\x00ff01"},"Named":{"$bytes":"\\x02"},"Empty":{"$bytes":"\\x"},` +
		`"Count":{"$bigint":"5"},"Own":{"$$$bytes":",\"$bytes\":","$$bigint":"5","$$bytes":"\\x01"}}`

	guessed := make(chan upload, 1)
	addrs, peers := listen(t, 1)
	c := start(t, Options{Addrs: addrs, Mutators: map[string]Mutator{"echo": func(_ Tx, args json.RawMessage) error {
		var got upload
		err := json.Unmarshal(args, &got)
		select {
		case guessed <- got:
		default:
		}
		return err
	}}})
	node := <-peers
	node.load(0)
	waitLive(t, c)
	w, _ := c.Mutate("echo", sent)
	if text, _ := json.Marshal(node.read()); !strings.Contains(string(text), spelled) {
		t.Errorf("the node got %s", text)
	}
	if got := <-guessed; !reflect.DeepEqual(got, sent) {
		t.Errorf("the guess got %v", got)
	}
	_, _ = c.Mutate("next", nil) // for settleFirst to read
	settleFirst(node, `{"value": `+spelled+`}`)
	var got upload
	if err := w.Value(deadline(t), &got); err != nil || !reflect.DeepEqual(got, sent) {
		t.Errorf("the value is %v, %v", got, err)
	}
}

type level uint8

func (level) MarshalText() ([]byte, error) { return []byte("high"), nil }

func TestOtherArgumentsAreEncodedAsByJSONMarshal(t *testing.T) {
	type embedded struct{ Inner int }
	for _, args := range []any{
		nil, "<\u2028>", 1e21, int64(math.MaxInt64), TemporaryID(-5), json.Number("1.50"), []any{json.Number("7"), nil},
		[]byte(nil), (*big.Int)(nil), [2]byte{1, 2}, []level{1}, net.IPv4(1, 2, 3, 4), time.Unix(1, 5), time.Second,
		json.RawMessage(`{"b": 1.0, "a": "\ud800"}`), json.RawMessage(nil), map[int]bool{2: true, 10: false},
		Values{"b": []int(nil), "a": Values{"n": json.Number("1"), "raw": json.RawMessage("[1]")}},
		struct {
			embedded
			A []byte    `json:"a,omitempty"`
			B int64     `json:"b,string"`
			C time.Time `json:",omitzero"`
			D []byte    `json:"-"`
		}{A: []byte{}},
		math.NaN(), func() {}, json.RawMessage("{"),
	} {
		want, wantErr := json.Marshal(args)
		if got, err := encodeArgs(args); (err == nil) != (wantErr == nil) || err == nil && string(got) != string(want) {
			t.Errorf("%#v: got %s, %v; want %s, %v", args, got, err, want, wantErr)
		}
	}
}
