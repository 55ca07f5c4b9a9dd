package write

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/write/mutator"
)

func TestAMutatorThatIdlesBehindItsAbandonedAttemptIsNotToBlame(t *testing.T) {
	var seen activity
	for _, holder := range []string{"abandoned", "abandoned", "next", "next"} {
		seen.seeClaim(holder, "", 0)
		seen.seeState("idle")
	}
	failed := failedRequest{error: context.DeadlineExceeded, seen: seen, took: mutator.Timeout}
	err := newBackend("", "").blame(t.Context(), &failures{all: 2}, ticket{}, pending{}, failed, time.Now())
	if _, own := errors.AsType[ownFailure](err); own {
		t.Errorf("it counts against the write: %v", err)
	}
}

func TestAProxyThatStopsWaitingCostsNoWriteWhateverItAnswers(t *testing.T) {
	f := newFixture(t)
	w := f.backendOf(hasty, http.StatusInternalServerError, nil)
	claim := ticket{Client: "c", Issued: time.Now(), ID: 1}
	isOwn := func() bool {
		failed := failedRequest{error: mutator.StatusError{Status: 524}}
		_, own := errors.AsType[ownFailure](w.backend.blame(t.Context(), &failures{all: unprobedErrors + 1}, claim, pending{}, failed, time.Now()))
		return own
	}
	commit := f.begin(fmt.Sprintf("SET LOCAL levada.timeout_ms = 600000; SELECT levada.claim('%s')", claim))
	if isOwn() {
		t.Error("an error counts against a mutator that is still waiting")
	}
	commit()
	f.until("the same error counts once its transaction has ended", isOwn)
}
