package rowstream

// leastSquares holds the normal equations of a weighted linear regression. Only encoders use it, and they transmit
// its rounded solution, so decoding does not depend on floating-point arithmetic.
type leastSquares [][]float64

func newLeastSquares(unknownCount int) leastSquares {
	system := make(leastSquares, unknownCount)
	for row := range system {
		system[row] = make([]float64, unknownCount+1)
	}
	return system
}

// addEquation takes the factor of each unknown, and then the expected sum.
func (s leastSquares) addEquation(terms []float64, importance float64) {
	for row, sums := range s {
		factor := importance * terms[row]
		for column := row; column < len(terms); column++ { // solve adds the lower triangle
			sums[column] += factor * terms[column]
		}
	}
}

// solve applies Gauss-Jordan elimination, which overwrites s. A small ridge makes the equations positive definite.
func (s leastSquares) solve() []float64 {
	for row := range s {
		s[row][row] = s[row][row]*(1+1e-6) + 1e-3
		for column := range row {
			s[row][column] = s[column][row]
		}
	}
	for pivot := range s {
		for row := range s {
			if factor := s[row][pivot] / s[pivot][pivot]; row != pivot {
				for column := range s[row] {
					s[row][column] -= factor * s[pivot][column]
				}
			}
		}
	}
	solution := make([]float64, len(s))
	for index := range solution {
		solution[index] = s[index][len(s)] / s[index][index]
	}
	return solution
}
