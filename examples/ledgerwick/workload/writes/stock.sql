-- The warehouse reserves or ships a product. The best sellers' rows are hot.
\set n random(1, 1000000000)
UPDATE stock
SET reserved = CASE WHEN reserved > 5 THEN 0 ELSE reserved + 1 END,
    on_hand = CASE WHEN on_hand < 10 THEN 500 WHEN reserved > 5 THEN on_hand - reserved ELSE on_hand END
WHERE id = some_product(draw(:n, 70)) * 5 + company_of(:n);
