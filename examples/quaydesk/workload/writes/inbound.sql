-- A customer writes back: the ticket opens again, and is unread and unsnoozed for everyone.
\set n random(0, 999999999)
WITH reopened AS (
  UPDATE ticket SET status = 'open', updated_at = now() WHERE id = (SELECT busy_ticket(holder(:n))) RETURNING id
), unread AS (DELETE FROM seen WHERE ticket_id = (TABLE reopened)
), woken AS (DELETE FROM snooze WHERE (agent_id, ticket_id) = (id_of('agent', holder(:n)), (TABLE reopened)))
INSERT INTO message (id, ticket_id, voice, body) SELECT gen_random_uuid(), id, 'customer', prose(:n, 2) FROM reopened;
