# Short questions first, and admission by the drain
