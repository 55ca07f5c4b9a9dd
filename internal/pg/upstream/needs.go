package upstream

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg/seal"
)

// Need is something that Levada cannot know and will not guess, so it waits for a person to say. The log, levada status,
// levada doctor and the metric levada_needs_operator all show the same list.
type Need struct {
	Kind    string `json:"kind"`    // one of NeedKinds
	Why     string `json:"why"`     // what has happened, and what waits because of it
	Command string `json:"command"` // ends the wait
	// Warning says that nothing else is held up, so levada status and levada doctor do not fail for it.
	Warning bool `json:"warning,omitempty"`
}

func (n Need) String() string { return n.Why + ". Run: " + n.Command }

// needFinders has one entry for each kind of Need. A finder asks only Postgres, so every process gets the same answer.
// It runs every few seconds, and only in a database that has this release's installation.
var needFinders = []struct {
	kind string
	find func(context.Context, *pgx.Conn) ([]Need, error)
}{
	{"columns", waitingColumnsNeed},
	{standbysNeedKind, standbysNeed},
	{"rules", closedTablesNeed},
	{"function", planlessNeed},
	{"resume", brokenSealNeed},
	{"fence", fenceNeed},
	{"slot", leftSlotNeed},
}

// NeedKinds lists every Kind that a Need can have.
func NeedKinds() (kinds []string) {
	for _, finder := range needFinders {
		kinds = append(kinds, finder.kind)
	}
	return kinds
}

// Needs returns all that Levada is waiting to be told. With an error, it returns what it found all the same.
func (db *DB) Needs(ctx context.Context) (needs []Need, _ error) {
	conn, err := db.connector.connect(ctx, "control", nil)
	if err != nil {
		return nil, err
	}
	defer hangUp(conn)
	if s, err := seal.Read(ctx, conn); err == nil && (s.Foreign() || !s.Installed && errors.Is(db.Installation.checkMayInstall(ctx, conn), seal.ErrBroken)) {
		return sealNeed(s), nil
	}
	if version, err := installedVersion(ctx, conn); err != nil || version != installVersion {
		return nil, err
	}
	needs, err = db.doubtPrimary(ctx, conn)
	failures := []error{err}
	for _, finder := range needFinders {
		if finder.kind == standbysNeedKind && db.FailoverMayLoseWrites { // that setting is the word on every replica
			continue
		}
		found, err := finder.find(ctx, conn)
		for _, need := range found {
			need.Kind = finder.kind
			needs = append(needs, need)
		}
		failures = append(failures, err)
	}
	return needs, errors.Join(failures...)
}
