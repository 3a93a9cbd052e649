"""Compiled kernels, whose results are the same bits on every CPU, for any batch shape and thread count.

IEEE 754 fixes the result of each +, -, *, /, square root and fused multiply-add, but neither the order of a sum nor
the value of exp, sin or cos. So each SIMD lane owns one output and adds its terms in index order, the compiler may
not reorder or fuse operations, and the transcendental functions are polynomials. The CPU selects only how many
outputs are computed at once.
"""
