-- Joins a club, or leaves it.
\set n random(1, 1000000000)
WITH pick AS MATERIALIZED (
  SELECT key('club', club_of(:n % users()), 0) AS club, uid(:n % users()) AS who
), removed AS (
  DELETE FROM group_member USING pick WHERE "groupId" = club AND "userId" = who RETURNING 1
)
INSERT INTO group_member SELECT * FROM pick WHERE NOT EXISTS (SELECT FROM removed) ON CONFLICT DO NOTHING;
