\set n random(1, 1000000000)
UPDATE tags SET max_score = 1000 * random() / id WHERE id = 1 + :n % 100;
