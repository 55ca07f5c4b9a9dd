-- A lead selects two screens of tickets and changes them all, renaming their tags, which are keys, on the way.
\set n random(0, 999999999)
WITH edited AS (
  UPDATE ticket SET status = ('{open,waiting,solved}'::status[])[1 + :n % 3], updated_at = now()
  WHERE id = ANY (ARRAY(SELECT id FROM ticket WHERE team_id = team_of(holder(:n))
                        ORDER BY updated_at DESC LIMIT 60 FOR UPDATE SKIP LOCKED))
  RETURNING id
)
UPDATE ticket_tag old SET tag = tag(chance(:n, 70))
WHERE ticket_id IN (TABLE edited) AND tag = tag(chance(:n, 71))
  AND NOT EXISTS (SELECT FROM ticket_tag WHERE ticket_id = old.ticket_id AND tag = tag(chance(:n, 70)));
