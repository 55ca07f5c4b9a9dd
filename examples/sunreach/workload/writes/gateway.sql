-- A maker's cloud delivers the reports of 250 sites of the largest fleet in one commit.
\set n random(1, 1000000000)
UPDATE inverter SET watts = 9000 * random(), celsius = 25 + 50 * random(), heard_at = now()
WHERE id IN (SELECT id FROM inverter WHERE org_id = 1 AND site_id % 5 = :n % 5 ORDER BY id FOR UPDATE SKIP LOCKED);
