-- Someone joins a group, or leaves it.
\set n random(1, 1000000000)
WITH pick AS MATERIALIZED (
  SELECT key_of('g', nearby(u / 20, 1, power(draw(u, 73), 3))) AS group_id, key_of('u', u) AS user_id FROM some_user(:n) u WHERE NOT is_guest(u)
), removed AS (
  DELETE FROM group_user g USING pick WHERE (g.group_id, g.user_id) = (pick.group_id, pick.user_id) RETURNING 1
)
INSERT INTO group_user SELECT * FROM pick WHERE NOT EXISTS (SELECT FROM removed) ON CONFLICT DO NOTHING;
