package history

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestEventsComeBackInOrderAcrossFlushes(t *testing.T) {
	dir := t.TempDir()
	recorder, err := NewRecorder(dir, "a", time.Now)
	if err != nil {
		t.Fatal(err)
	}
	const patches = 200
	for i := range patches {
		recorder.Received(i, true, make([]byte, 1000))
	}
	recorder.Sent(patches, []byte("{\n\"type\": \"close\"}"))
	if err := recorder.End(true); err != nil {
		t.Fatal(err)
	}
	recorder.Sent(0, []byte("{}"))

	var events []*Event
	for event, err := range Read(filepath.Join(dir, "a"+Extension)) {
		if err != nil {
			t.Fatal(err)
		}
		events = append(events, event)
	}
	if len(events) != patches+2 || !events[patches+1].Stayed {
		t.Fatalf("read %d events, want %d and an end", len(events), patches+2)
	}
	for i, event := range events[:patches+1] {
		if event.Socket != i {
			t.Fatalf("event %d has socket %d", i, event.Socket)
		}
	}
}

func TestATornLineIsNamed(t *testing.T) {
	path := filepath.Join(t.TempDir(), "a"+Extension)
	if err := os.WriteFile(path, []byte("{\"kind\":\"sent\"}\n{\"kind\":"), 0o600); err != nil {
		t.Fatal(err)
	}
	var last error
	for _, last = range Read(path) {
	}
	if last == nil || !strings.Contains(last.Error(), "a.jsonl:2") {
		t.Fatalf("got %v", last)
	}
}
