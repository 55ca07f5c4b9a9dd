BEGIN ISOLATION LEVEL READ COMMITTED;
UPDATE ledger SET n = n + 1 WHERE id = 0; -- everyone has it, and no other write can undo this one
COMMIT;
