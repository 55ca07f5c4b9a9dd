\set n random(1, 1000000000)
UPDATE person SET name = full_name(:n) WHERE id = 1 + :n % people();
