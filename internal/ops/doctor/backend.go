package doctor

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/install"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/write/ledger"
	"github.com/levada-sync/levada/internal/write/mutator"
)

// checkBackend posts a write that cannot be claimed, so the backend uses its secret and its grants, and runs nothing.
func (d *doctor) checkBackend(ctx context.Context) {
	if d.config == nil || d.config.Mutators.URL == "" {
		d.ok("there is none to check")
		return
	}
	ticket := ledger.Ticket{Client: mutator.Probe, Issued: time.Now()} // no write has the id 0
	brief, cancel := context.WithTimeout(ctx, 2*shortRequest)
	defer cancel()
	answer, err := mutator.NewClient(d.config.Mutators.URL, d.config.Mutators.Secret, 1).Post(brief,
		mutator.Request{Mutator: mutator.Probe, Claims: query.Values{}, Client: ticket.Client, Ticket: ticket.String()})
	failure, answered := errors.AsType[mutator.StatusError](err)
	switch {
	case err != nil && !answered:
		d.warn("named mutators would wait (%v): start the backend, or correct mutators.url", err)
	case failure.Status == http.StatusUnauthorized || failure.Status == http.StatusForbidden:
		d.fail("every mutator would wait, since %v: give the backend the same secret as mutators.secret", err)
	case answered && failure.Status < http.StatusInternalServerError:
		d.fail("every mutator would wait, since %v: correct mutators.url", err)
	case err == nil && answer.Outcome != "done":
		d.warn("the backend rejected a write that it had not claimed: have it call levada.claim first (docs/writes.md)")
	case err == nil:
		d.ok("the mutators' backend takes the secret, and may record its writes")
	case !d.isInstalled(ctx):
		d.warn("%v: once a node of this release has started, give the backend's role its grants (docs/deploying.md), and check again", err)
	default:
		d.fail("every mutator would wait, since %v: let the backend reach this database, and give its role any grants named above", err)
	}
}

// isInstalled reports whether Postgres has this release's functions. An earlier release's may not read the probe's ticket.
func (d *doctor) isInstalled(ctx context.Context) bool {
	db, err := pg.New(d.Upstream, nil, silent)
	if err != nil || d.postgres == nil || d.postgres.Database == "" {
		return false
	}
	outdated, err := install.New(db).Outdated(ctx)
	return err == nil && outdated == ""
}
