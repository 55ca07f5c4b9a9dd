-- A new ticket, with its first message and a tag. One in 250 is an incident, which its whole tenant watches.
\set n random(0, 999999999)
WITH opened AS (
  INSERT INTO ticket (id, tenant, team_id, customer_email, visibility, incident, at_stake, subject, description)
  VALUES (gen_random_uuid(), tenant_of(holder(:n)), team_of(holder(:n)), customer_of(holder(:n), chance(:n, 70)),
          (CASE WHEN chance(:n, 71) < 0.25 THEN 'tenant' ELSE 'team' END)::visibility, chance(:n, 72) < 0.004,
          5000 * chance(:n, 73) ^ 3, headline(:n),
          CASE WHEN chance(:n, 74) < 0.02 THEN pasted_log(:n) ELSE prose(:n, 4) END)
  RETURNING id
), tagged AS (INSERT INTO ticket_tag SELECT id, tag(chance(:n, 75)) FROM opened)
INSERT INTO message (id, ticket_id, voice, body) SELECT gen_random_uuid(), id, 'customer', prose(:n, 1) FROM opened;
