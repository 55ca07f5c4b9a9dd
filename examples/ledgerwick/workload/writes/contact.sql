\set n random(1, 1000000000)
UPDATE partner SET city = proper(:n % 500, 19), written_at = now() WHERE id = some_contact(company_of(:n), draw(:n, 70));
