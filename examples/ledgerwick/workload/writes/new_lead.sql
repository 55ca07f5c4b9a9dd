-- The web form makes a lead for a team. It has no salesperson yet, so the whole company may see it.
\set n random(1, 1000000000)
INSERT INTO lead (company_id, team_id, partner_id, stage_id, name, probability)
SELECT company_of(p), team_of(salesperson(p)), p, 1, prose(:n, 71, 5), 10 FROM prospect(:n) p;
