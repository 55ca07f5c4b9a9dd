-- An administrator lets an employee see all of the company's sales, or takes that back.
\set n random(1, 1000000000)
WITH pick AS MATERIALIZED (
  SELECT company_of(u) * 2 AS group_id, u AS user_id FROM (SELECT 1 + :n % staff() AS u) e WHERE draw(u, 21) >= 0.1
), removed AS (
  DELETE FROM group_user g USING pick WHERE (g.group_id, g.user_id) = (pick.group_id, pick.user_id) RETURNING 1
)
INSERT INTO group_user SELECT * FROM pick WHERE NOT EXISTS (SELECT FROM removed) ON CONFLICT DO NOTHING;
