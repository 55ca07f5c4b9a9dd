-- One agent is kept from one ticket, and whoever was kept from it is let back.
\set n random(0, 999999999)
WITH chosen AS MATERIALIZED (SELECT busy_ticket(holder(:n)) AS ticket_id, id_of('agent', holder(:n)) AS agent_id),
lifted AS (DELETE FROM recusal r USING chosen c WHERE r.ticket_id = c.ticket_id AND r.agent_id <> c.agent_id)
INSERT INTO recusal TABLE chosen ON CONFLICT DO NOTHING;
