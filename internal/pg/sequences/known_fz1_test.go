//go:build knownbugs

package sequences

import (
	"os"
	"testing"
	"time"
)

// A full pipe stands for the disk.
func TestANewIDDoesNotWaitForAHangingDisk(t *testing.T) {
	reader, disk, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	go func() { _, _ = disk.Write(make([]byte, 16<<20)) }()
	if _, err := reader.Read(make([]byte, 1)); err != nil { // that write now has the file
		t.Fatal(err)
	}
	marks, noted := &Marks{marks: map[column]mark{}, file: journal{open: disk}}, make(chan error, 1)
	go func() { noted <- marks.append(map[column]mark{{"item", "id"}: {Highest: 1}}) }()
	select {
	case <-noted:
	case <-time.After(3 * time.Second):
		t.Error("the tick waits for the file of ids")
	}
}
