package client

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// Storage keeps one Client's state: its id, replica, position, and pending and kept writes. Two Clients must never use the same
// state at once, since they would give different writes the same ids.
type Storage interface {
	// Load returns what was last saved, or nil.
	Load() ([]byte, error)
	// Save replaces the state, all or nothing, and returns when that is durable. It is called before a patch or a
	// write is shown. If it fails, the Client ends, and Load may return either state.
	Save(state []byte) error
}

// File is a Storage in the file of that name.
type File string

// Load implements Storage.
func (f File) Load() ([]byte, error) {
	state, err := os.ReadFile(string(f))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return state, err
}

// Save implements Storage.
func (f File) Save(state []byte) error {
	next, err := os.OpenFile(string(f)+".next", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = next.Write(state)
	if err := errors.Join(err, next.Sync(), next.Close()); err != nil {
		return err
	}
	if err := os.Rename(next.Name(), string(f)); err != nil {
		return err
	}
	folder, err := os.Open(filepath.Dir(string(f)))
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}
