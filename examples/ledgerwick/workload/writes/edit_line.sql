-- A change to a line recomputes the total that is stored on its order.
\set n random(1, 1000000000)
WITH changed AS (
  UPDATE sale_line SET quantity = quantity + 1 WHERE id = recent(sales(), draw(:n, 70)) * 200 + 1 RETURNING sale_id, unit_price
)
UPDATE sale SET total = total + unit_price, written_at = now() FROM changed WHERE id = sale_id;
