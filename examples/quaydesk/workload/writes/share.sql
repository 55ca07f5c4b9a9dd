-- A ticket is shared with someone in the next team, in place of whoever had it.
\set n random(0, 999999999)
WITH chosen AS MATERIALIZED (
  SELECT busy_ticket(holder(:n)) AS ticket_id,
         id_of('agent', teammate(neighbour(holder(:n)), chance(:n, 70))) AS agent_id
), taken AS (DELETE FROM share s USING chosen c WHERE s.ticket_id = c.ticket_id AND s.agent_id <> c.agent_id)
INSERT INTO share SELECT *, chance(:n, 71) < 0.5 FROM chosen
ON CONFLICT (ticket_id, agent_id) DO UPDATE SET can_edit = NOT share.can_edit;
