-- One site's inverters report.
\set n random(1, 1000000000)
UPDATE inverter SET watts = 9000 * random(), celsius = 25 + 50 * random(), heard_at = now()
WHERE id IN (SELECT id FROM inverter WHERE site_id = 1 + :n % sites() ORDER BY id FOR UPDATE SKIP LOCKED);
