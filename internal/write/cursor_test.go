package write

import (
	"fmt"
	"testing"
	"time"
)

func TestAClaimClosesOnlyTheCursorThatAFailedCommitLeft(t *testing.T) {
	newFixture(t).exec(fmt.Sprintf(`BEGIN;
		DECLARE levada_check CURSOR WITH HOLD FOR SELECT; DECLARE apps CURSOR WITH HOLD FOR SELECT; COMMIT;
		BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT levada.claim('%s'); DECLARE levada_check CURSOR WITH HOLD FOR SELECT; COMMIT;
		CLOSE levada_check; CLOSE apps`, ticket{Client: "c", Issued: time.Now(), ID: 1}))
}
