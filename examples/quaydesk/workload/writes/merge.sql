-- A duplicate is merged into another ticket: its messages change parent, and it is deleted.
\set n random(0, 999999999)
WITH pair AS MATERIALIZED (
  SELECT array_agg(id) AS ids FROM (
    SELECT id FROM ticket WHERE team_id = team_of(holder(:n))
    ORDER BY updated_at DESC OFFSET floor(30 * chance(:n, 70)) LIMIT 2 FOR UPDATE SKIP LOCKED) two
  HAVING count(*) = 2
), moved AS (UPDATE message SET ticket_id = ids[1] FROM pair WHERE ticket_id = ids[2]
), untagged AS (DELETE FROM ticket_tag USING pair WHERE ticket_id = ids[2])
DELETE FROM ticket USING pair WHERE id = ids[2];
