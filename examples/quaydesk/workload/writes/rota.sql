-- One of the agents who help in a second team leaves it, or joins it again.
\set n random(0, 999999999)
WITH helper AS (SELECT team_of(neighbour(a)) AS team_id, id_of('agent', a) AS agent_id
                FROM (SELECT 5 + :n % (agents() / 5) * 5 AS a) fifth),
gone AS (DELETE FROM team_member WHERE (team_id, agent_id) = (TABLE helper) RETURNING team_id)
INSERT INTO team_member SELECT * FROM helper WHERE (TABLE gone) IS NULL ON CONFLICT DO NOTHING;
