package fault

import (
	"context"
	"errors"
)

// killRecords crashes the record database, and while it is down a node, whose clients must resume without it.
func killRecords(ctx context.Context, s *Stage) error {
	kill := func() error { s.RecordPostgres.Kill(); return nil }
	return s.resumeWithout(ctx, "kill", kill, func() error { return s.RecordPostgres.Restart(ctx) })
}

// wipeRecords empties the record database, and crashes a node before its clients have new records.
func wipeRecords(ctx context.Context, s *Stage) error {
	wipe := func() error { return query(ctx, s.Records, "DROP SCHEMA levada CASCADE") }
	return s.resumeWithout(ctx, "wipe", wipe, func() error { return nil })
}

func (s *Stage) resumeWithout(ctx context.Context, verb string, harm, undo func() error) error {
	if s.resynced { // the records so far are of no use to anyone, and the next come within this time of a load
		s.resynced = false
		if err := s.awaitCurrent(ctx); err != nil {
			return err
		}
		s.Hold(ctx, 0, 15)
	}
	node := s.PickNode(ctx)
	if err := until(ctx, "a node's clients had records", func() bool {
		node = s.PickNode(ctx)
		return stat(ctx, "records_written", node) >= leastClients
	}); err != nil {
		return err
	}
	written := func() int64 { return stat(ctx, "records_written", s.Nodes...) }
	var before int64
	err := s.Injure(ctx, 0.2, verb+" the records, and kill "+node.Name, droppedClients, func() error {
		asked := stat(ctx, "resumed_by_keys", s.Nodes...) - stat(ctx, "resumed_by_keys", node)
		node.Pause() // so that it writes no record between the two
		err := harm()
		node.Kill()
		err = errors.Join(err, revive(ctx, node), until(ctx, "a client had resumed by its keys", func() bool {
			return stat(ctx, "resumed_by_keys", s.Nodes...) > asked
		}))
		s.Hold(ctx, 0.1, 1)
		before = written()
		return errors.Join(err, undo())
	})
	if err != nil {
		return err
	}
	return until(ctx, "records were written again", func() bool { return written() > before })
}
