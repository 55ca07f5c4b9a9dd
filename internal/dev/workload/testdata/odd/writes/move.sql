\set from random(1, 2)
\set to :from + random(1, 2)
BEGIN;
UPDATE ledger SET n = n - 1 WHERE id = :from;
INSERT INTO keyless VALUES ('from :from to :to'::text);
UPDATE ledger SET n = n + 1 WHERE id = :to;
COMMIT;
