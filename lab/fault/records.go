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

// awaitRecords gives clients the time to get new records, if the slot has been lost since they got theirs.
func (s *Stage) awaitRecords(ctx context.Context) error {
	const afterLoad = 15 // seconds within which a record comes
	for s.slotTurns.Load() != s.recordedTurn {
		err := until(ctx, "there was another slot", func() bool {
			s.recordedTurn = s.slotTurns.Load()
			return s.recordedTurn%2 == 0
		})
		if err := errors.Join(err, s.awaitCurrent(ctx)); err != nil {
			return err
		}
		s.Hold(ctx, 0, afterLoad)
	}
	return nil
}

// resumeWithout asks for a client that was asked for its content, unless another fault meanwhile loses the slot.
func (s *Stage) resumeWithout(ctx context.Context, verb string, harm, undo func() error) error {
	if err := s.awaitRecords(ctx); err != nil || s.lastChance != 0 && s.clock.Now() > s.lastChance {
		return err
	}
	const at = 0.2
	if err := s.At(ctx, at); err != nil {
		return err
	}
	// Most clients give their content in their hellos when that is shorter, and then nobody has to ask for it.
	node := s.PickNode(ctx)
	if err := until(ctx, "a node's clients had records, and one relied on its record", func() bool {
		node = s.PickNode(ctx)
		return stat(ctx, "records_written", node) >= leastClients && s.load.Leaning(s.dialedAs(node)) > 0
	}); err != nil {
		return err
	}
	written := func() int64 { return stat(ctx, "records_written", s.Nodes...) }
	var before int64
	err := s.Injure(ctx, at, verb+" the records, and kill "+node.Name, droppedClients, func() error {
		asked := stat(ctx, "resumed_by_asking", s.Nodes...) - stat(ctx, "resumed_by_asking", node)
		node.Pause() // so that it writes no record between the two
		err := harm()
		node.Kill()
		err = errors.Join(err, revive(ctx, node), until(ctx, "a client had been asked for its content", func() bool {
			return stat(ctx, "resumed_by_asking", s.Nodes...) > asked || s.slotTurns.Load() != s.recordedTurn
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
