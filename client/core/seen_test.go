package core

import (
	"bytes"
	"testing"
)

func TestAWriteNamesOnlyTheTypesThatItsOwnRunHasSeen(t *testing.T) {
	const edit = `{"update": "note", "row": {"id": 1, "text": "x"}}`
	const unlabelled, labelled = `"text":"x"}}]`, `"text":"x"},"seen":{"text":"text"}}]`
	for name, c := range map[string]struct {
		restarted, earlierRelease bool
		want                      string
	}{
		"connected":                    {want: labelled},
		"before its first patch":       {restarted: true, want: unlabelled},
		"stored by an earlier release": {restarted: true, earlierRelease: true, want: labelled},
	} {
		t.Run(name, func(t *testing.T) {
			h := liveHarness(t)
			if c.restarted {
				h.crash()
			}
			h.write(edit)
			if c.earlierRelease {
				h.disk = bytes.Replace(h.disk, []byte(`"format":2`), []byte(`"format":1`), 1)
			}
			h.crash()
			h.take()
			h.connect()
			h.patch(first(ledger(0)), nil)
			h.sentText(c.want)
		})
	}
}

func TestAWriteNamesEachSeenTypeOnce(t *testing.T) {
	h := liveHarness(t)
	h.write(`{"update": "note", "row": {"id": 1, "text": "x"}}, {"update": "note", "row": {"id": 2, "text": "y"}}`)
	h.sentText(`"seen":{"text":"text"}},{"update":"note","row":{"id":2,"text":"y"}}]`)
}
