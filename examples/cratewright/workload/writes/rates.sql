UPDATE currency SET rate = rate * (0.999 + 0.002 * random()), updated_at = now() WHERE code <> 'eur';
