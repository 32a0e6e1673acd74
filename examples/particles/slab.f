C     The physics of the slab model, as FORTRAN 77 routines on plain
C     arrays. They do not know about Nudge, patches or threads.
C     An atom is P(1:3) = position, velocity, weight.

C     Ionizes NP atoms for the time DT, adds the weight that they lose
C     to the plasma density DENS, and moves them. XF holds the faces of
C     the NC cells. RATE tabulates the ionization rate coefficient at
C     NR temperatures from 0 to 1, and TEMP is the temperature.
      SUBROUTINE PUSH(NP, P, NC, XF, DENS, NR, RATE, TEMP, DT)
      INTEGER NP, NC, NR, MAXC, I, J, K
      PARAMETER (MAXC = 16384)
      DOUBLE PRECISION P(3,*), XF(NC+1), DENS(NC), RATE(NR), TEMP, DT
C     Without -frecursive, all threads would share this work array.
      DOUBLE PRECISION SRC(MAXC), T, COEF, LOST
      T = MIN(TEMP, 1D0) * (NR - 1)
      K = MIN(INT(T), NR - 2)
      COEF = RATE(K+1) + (T - K) * (RATE(K+2) - RATE(K+1))
      DO 10 J = 1, NC
         SRC(J) = 0D0
   10 CONTINUE
      DO 30 I = 1, NP
         J = 1
   20    IF (J .LT. NC .AND. P(1,I) .GE. XF(J+1)) THEN
            J = J + 1
            GO TO 20
         END IF
         LOST = P(3,I) * (1D0 - EXP(-COEF * DENS(J) * DT))
         IF (P(3,I) .LT. 1D-12) LOST = P(3,I)
         SRC(J) = SRC(J) + LOST
         P(3,I) = P(3,I) - LOST
         P(1,I) = P(1,I) + P(2,I) * DT
   30 CONTINUE
      DO 40 J = 1, NC
         DENS(J) = DENS(J) + SRC(J) / (XF(J+1) - XF(J))
   40 CONTINUE
      END

C     One conservative diffusion step. DL and DR are the densities of
C     the cells beyond both ends, and XF(0) and XF(NC+2) their far
C     faces. DDT is the diffusivity times the timestep.
      SUBROUTINE DIFFUS(NC, XF, DENS, DL, DR, DDT)
      INTEGER NC, J
      DOUBLE PRECISION XF(0:NC+2), DENS(NC), DL, DR, DDT, FL, FR, DN
      FL = 2D0 * DDT * (DL - DENS(1)) / (XF(2) - XF(0))
      DO 10 J = 1, NC
         DN = DR
         IF (J .LT. NC) DN = DENS(J+1)
         FR = 2D0 * DDT * (DENS(J) - DN) / (XF(J+2) - XF(J))
         DENS(J) = DENS(J) + (FL - FR) / (XF(J+1) - XF(J))
         FL = FR
   10 CONTINUE
      END

C     Creates NP atoms at the wall, x = 0, with the total weight W and
C     speeds between 0 and 1. ISEED must be positive.
      SUBROUTINE EMIT(NP, P, W, ISEED)
      INTEGER NP, ISEED, I
      DOUBLE PRECISION P(3,NP), W, R
      R = ISEED
      DO 10 I = 1, NP
         R = MOD(16807D0 * R, 2147483647D0)
         P(1,I) = 0D0
         P(2,I) = SQRT(R / 2147483647D0)
         P(3,I) = W / NP
   10 CONTINUE
      END
