-- A change of access: all the staff of chain 1 begin or cease to cover for clinic 0.
WITH ended AS (DELETE FROM team_clinic WHERE team_id = key_of('cover', 1) RETURNING 1)
INSERT INTO team_clinic SELECT key_of('cover', 1), key_of('clinic', 0) WHERE NOT EXISTS (SELECT FROM ended) ON CONFLICT DO NOTHING;
