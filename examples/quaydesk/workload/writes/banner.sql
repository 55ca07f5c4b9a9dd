-- The hot row: a quarter of all clients show the giant tenant's banner.
\set n random(0, 999999999)
UPDATE tenant SET banner = headline(:n) WHERE slug = 'leviathan';
