-- A post, with a file.
\set n random(1, 1000000000)
WITH made AS (INSERT INTO post VALUES (nextval('new_id'), firm_of(:n % projects(), projects()), :n % projects()))
INSERT INTO file VALUES (nextval('new_id'), firm_of(:n % projects(), projects()), :n % projects(), :n / 1000);
