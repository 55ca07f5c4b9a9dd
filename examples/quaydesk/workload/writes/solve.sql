-- The ticket at the head of a team's list, or near it, is solved.
\set n random(0, 999999999)
UPDATE ticket SET status = 'solved', updated_at = now()
WHERE id = (SELECT id FROM ticket WHERE team_id = team_of(holder(:n)) AND status < 'solved'
            ORDER BY urgency DESC, created_at OFFSET floor(10 * chance(:n, 70)) LIMIT 1);
