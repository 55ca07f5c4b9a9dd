-- A ticket's audience changes, and with it who may read its thread and tags.
\set n random(0, 999999999)
UPDATE ticket
SET visibility = ('{private,team,team,team,team,team,tenant,tenant}'::visibility[])[1 + floor(8 * chance(:n, 70))]
WHERE id = (SELECT busy_ticket(holder(:n)));
