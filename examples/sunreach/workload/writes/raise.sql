-- An inverter reports a fault.
\set n random(1, 1000000000)
INSERT INTO alarm (id, org_id, site_id, severity, detail) SELECT nextval('new_id'), org_of(s), s, 1 + :n % 3, 'Fault ' || :n % 97 FROM (SELECT 1 + :n / 3 % sites() s) x;
