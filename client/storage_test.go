package client

import (
	"bytes"
	"errors"
	"path/filepath"
	"testing"
)

var errLastSync = errors.New("the folder could not be synced")

// failsAfterSaving stores a state that has a write, and then reports a failure.
type failsAfterSaving struct{ File }

func (f failsAfterSaving) Save(state []byte) error {
	if err := f.File.Save(state); err != nil || !bytes.Contains(state, []byte(`"pending"`)) {
		return err
	}
	return errLastSync
}

func TestAWriteWhoseSaveFailedIsUnknown(t *testing.T) {
	addrs, _ := listen(t, 1)
	c := start(t, Options{Addrs: addrs, Storage: failsAfterSaving{File(filepath.Join(t.TempDir(), "state"))}})
	if _, err := c.Write(Delete("note", Values{"id": 1})); !errors.Is(err, ErrUnknown) || !errors.Is(err, errLastSync) {
		t.Errorf("a write that the next start will send gave: %v", err)
	}
	if _, err := c.Write(Delete("note", Values{"id": 2})); errors.Is(err, ErrUnknown) || !errors.Is(err, errLastSync) {
		t.Errorf("a write after the client had ended gave: %v", err)
	}
}
