-- A technician is sent to another site.
\set n random(1, 1000000000)
INSERT INTO permit SELECT site_in(org_of(p), random()), p FROM (SELECT 1 + :n % sites() p) x ON CONFLICT DO NOTHING;
