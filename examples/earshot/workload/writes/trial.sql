-- A change of access: a free trial of network 0 begins or ends for a fifth of the households.
WITH trial AS (SELECT tag('hh', n) AS id FROM generate_series(0, listeners() / 2 - 1) n WHERE toss(n, 11) >= 0.8),
     ended AS (DELETE FROM pass WHERE network_id = tag('net', 0) AND household_id IN (SELECT id FROM trial) RETURNING 1)
INSERT INTO pass SELECT id, tag('net', 0) FROM trial WHERE NOT EXISTS (SELECT FROM ended) ON CONFLICT DO NOTHING;
