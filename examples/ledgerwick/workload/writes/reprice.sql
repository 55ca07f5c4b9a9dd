-- An import changes the prices of one of the ten top categories, which has about a tenth of the products.
\set n random(1, 1000000000)
UPDATE product SET list_price = round(price_of(id) * (90 + :n / 10 % 20) / 100, 2), written_at = now()
WHERE category_id % 10 = :n % 10;
