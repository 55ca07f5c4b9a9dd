// Package scratch makes files that have no name, so that a crash leaves nothing behind.
package scratch

import "os"

// File makes one in a folder, or in the temporary folder if that is empty. It takes room until it is closed.
func File(dir string) (*os.File, error) {
	file, err := os.CreateTemp(dir, "levada-scratch-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

// Probe returns once a folder's disk has stored a byte, or has refused to. While that disk hangs, so does Probe.
func Probe(dir string) {
	if file, err := File(dir); err == nil {
		defer file.Close()
		if _, err := file.Write([]byte{0}); err == nil {
			_ = file.Sync()
		}
	}
}

// Discard closes such a file, or nil, in the background: the kernel takes tenths of a second to free a gigabyte.
func Discard(file *os.File) {
	if file != nil {
		go file.Close()
	}
}
