-- A site's latest fault clears.
\set n random(1, 1000000000)
UPDATE alarm SET cleared_at = now()
WHERE id = (SELECT id FROM alarm WHERE site_id = 1 + :n % sites() AND cleared_at IS NULL ORDER BY raised_at DESC LIMIT 1);
