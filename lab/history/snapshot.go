package history

import (
	"bufio"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/levada-sync/levada/protocol"
)

// SnapshotExtension ends the name of every file of snapshots.
const SnapshotExtension = ".snapshots"

// Snapshot is all that one client held at one moment. It is what a client with no history gives to the checker, which
// asks SQL whether those are exactly the rows that the queries need. It has a hash of each row in place of the values,
// so a client that keeps no values can make one.
type Snapshot struct {
	Client  string
	Micros  int64  // when it was taken
	Version uint64 // of the replica
	Final   bool   // all writers had stopped and the nodes were current, so it must also equal the last commit

	Claims  json.RawMessage
	Schema  json.RawMessage  // as the node sent it
	Queries []protocol.Query // the complete ones, with those in their grace period
	Keys    protocol.Items
	Hashes  []uint32 // the protocol.Hash of each key's row, in the order of Keys
}

// WriteSnapshots makes a file of snapshots.
func WriteSnapshots(path string, snapshots []*Snapshot) error {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	buffer := bufio.NewWriter(file)
	return errors.Join(gob.NewEncoder(buffer).Encode(snapshots), buffer.Flush(), file.Close())
}

// ReadSnapshots returns what WriteSnapshots wrote.
func ReadSnapshots(path string) (snapshots []*Snapshot, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := gob.NewDecoder(file).Decode(&snapshots); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return snapshots, nil
}
