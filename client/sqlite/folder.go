//go:build cgo

package sqlite

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// ErrInUse refuses a store that is open. Two clients with one state would give different writes the same ids.
var ErrInUse = errors.New("another client has this user's store open, in this process or in another; close that first")

// A folder that is being removed has this suffix, so that a kill cannot leave half a store.
const goneSuffix = ".gone"

// folder has the files of one user's store, and is locked for as long as it is open.
type folder struct {
	path string
	file *os.File
}

// lockFolder names the folder by a hash, since a user's name may be any text, and a file system may ignore its case.
func lockFolder(directory, user string) (*folder, error) {
	hash := sha256.Sum256([]byte(user))
	path, err := filepath.Abs(filepath.Join(directory, fmt.Sprintf("levada-%x", hash[:16])))
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	f := &folder{path, file}
	if err = syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); errors.Is(err, syscall.EWOULDBLOCK) || err == nil && f.hasMoved() {
		err = ErrInUse
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	sweep(filepath.Dir(path))
	return f, nil
}

// hasMoved reports whether the folder's last holder has removed it since it was opened.
func (f *folder) hasMoved() bool {
	locked, _ := f.file.Stat()
	named, _ := os.Stat(f.path)
	return !os.SameFile(locked, named)
}

// sweep finishes the removals that a kill has interrupted, whichever user's they were.
func sweep(directory string) {
	gone, _ := fs.Glob(os.DirFS(directory), "levada-*"+goneSuffix)
	for _, name := range gone {
		_ = os.RemoveAll(filepath.Join(directory, name)) // the next Open tries again
	}
}

// unlock does not rely on Close, since a child that the app has forked may share the descriptor.
func (f *folder) unlock() error {
	return errors.Join(syscall.Flock(int(f.file.Fd()), syscall.LOCK_UN), f.file.Close())
}

func (f *folder) remove() error {
	gone := f.path + goneSuffix
	err := os.Rename(f.path, gone)
	if err == nil {
		err = errors.Join(syncFolder(filepath.Dir(gone)), os.RemoveAll(gone))
	}
	return errors.Join(err, f.unlock())
}

// sync makes the folder, and the names in it, survive a loss of power.
func (f *folder) sync() error { return errors.Join(f.file.Sync(), syncFolder(filepath.Dir(f.path))) }

func syncFolder(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func removeFiles(paths ...string) (err error) {
	for _, path := range paths {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}
