-- Somebody logs time.
\set n random(1, 1000000000)
INSERT INTO entry VALUES (nextval('new_id'), firm_of(:n % tasks(), tasks()), :n % tasks(), :n % 5, 30);
