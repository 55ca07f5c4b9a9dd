//go:build knownbugs

package e2e

import "testing"

func TestAQueuedMutatorsDeferredTriggerReachesNoNewRowByADeferredForeignKey(t *testing.T) {
	lendByADeferredKey(t, `CREATE FUNCTION lend() RETURNS trigger LANGUAGE plpgsql
			AS $$ BEGIN INSERT INTO loan (book) VALUES (substr(NEW.links->>'book', 2)::int); RETURN NULL; END $$;
		CREATE CONSTRAINT TRIGGER lend AFTER INSERT ON remark INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION lend()`,
		`INSERT INTO remark (links) VALUES ('{"book": "#$1"}')`)
}
