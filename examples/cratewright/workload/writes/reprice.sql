-- The largest store imports a price list for a third of its variants.
\set n random(1, 1000000000)
UPDATE price SET amount = price_of(1, v) + :n % 7, updated_at = now()
FROM generate_series(0, products(1) - 1) v WHERE variant_id = key('variant', 1, v) AND currency_code = 'eur';
